// Each post carries the size of the whole step. So where sizes disagree, every member sees that at
// the first meeting, and they leave the step together. It names its call too, so that a member
// which has skipped a step is never taken for one that is in it.
#include "mpi/collective/machine_group/through_buffer.hpp"

#include "base/prefetch.hpp"
#include "mpi/collective/algorithm/tuning.hpp"

namespace tidelock::mpi::collective::on_shared_buffer {
namespace {

// Like an empty message, a size of zero passes an error on.
Exchange::Round meet(Exchange& exchange, std::size_t total) {
  exchange.shared_buffer()->end_post(exchange.call(), exchange.error() ? 0 : total);
  return exchange.watch_shared_buffer();
}

void check_call(const Exchange& exchange, SharedBuffer::Call call) {
  if (call == exchange.call()) return;
  throw Error(MPI_ERR_COUNT, "the ranks disagree on a count, in this collective or an earlier one");
}

bool all_agree(Exchange& exchange, std::size_t total) {
  SharedBuffer& shared_buffer = *exchange.shared_buffer();
  shared_buffer.wake_sleepers();
  for (int member = 0; member < shared_buffer.size(); ++member)
    check_call(exchange, shared_buffer.call_of(member));
  for (int member = 0; member < shared_buffer.size(); ++member) {
    if (shared_buffer.number_of(member) != total)
      return exchange.check_size(shared_buffer.number_of(member), total);
  }
  return true;
}

// Folds the part of everybody's post of `posted` bytes that starts at `start`.
void fold_posts(const Exchange& exchange, const Fold& fold, std::size_t posted, std::size_t start,
                Terms<MutableBytes> totals) {
  if (totals.first.empty()) return;
  const SharedBuffer& shared_buffer = *exchange.shared_buffer();
  const int first_rank = exchange.machine_groups().my_run().first;
  Folding folding(fold);
  for (int member = 0; member < shared_buffer.size(); ++member) {
    const Bytes part = shared_buffer.bytes_of(member, posted).subspan(start, totals.first.size());
    prefetch(part);
    folding.add(first_rank + member, part);
  }
  folding.into(totals);
}

// Copies each other member's whole post to `place(member)`.
template <class Place>
void copy_posts(const SharedBuffer& shared_buffer, Place place) {
  const auto post = [&](int member) {
    return shared_buffer.bytes_of(member, place(member).size());
  };
  for (int member = 0; member < shared_buffer.size(); ++member) prefetch(post(member));
  for (int step = 1; step < shared_buffer.size(); ++step) {
    const int member = (shared_buffer.me() + step) % shared_buffer.size();
    copy_bytes(place(member), post(member));
  }
}

Routine allreduce_whole(Exchange& exchange, const Fold& fold, Bytes mine,
                        Terms<MutableBytes> totals) {
  SharedBuffer& shared_buffer = *exchange.shared_buffer();
  copy_bytes(shared_buffer.begin_post(mine.size()), mine);
  co_await meet(exchange, mine.size());
  if (all_agree(exchange, mine.size())) fold_posts(exchange, fold, mine.size(), 0, totals);
}

Routine allreduce_in_slices(Exchange& exchange, const Fold& fold, Bytes mine,
                            Terms<MutableBytes> totals) {
  SharedBuffer& shared_buffer = *exchange.shared_buffer();
  const std::size_t most = SharedBuffer::kPostBytes / fold.item_bytes * fold.item_bytes;
  // Whole cache lines, where the items allow.
  const std::size_t unit = 64 % fold.item_bytes == 0 ? 64 : fold.item_bytes;
  const int terms = fold.grouping.terms_in(exchange.machine_groups().my_run());
  for (std::size_t done = 0; done < mine.size(); done += most) {
    const Bytes in = portion(mine, done, most);
    const std::size_t each = ((in.size() - 1) / unit / shared_buffer.size() + 1) * unit;
    const auto start_of = [&](int member) { return std::min(member * each, in.size()); };
    const auto slice_of = [&](int member) {
      return totals.part(done + start_of(member), start_of(member + 1) - start_of(member));
    };
    copy_bytes(shared_buffer.begin_post(in.size()), in);
    co_await meet(exchange, mine.size());
    if (!all_agree(exchange, mine.size())) co_return;

    const Terms<MutableBytes> slice = slice_of(shared_buffer.me());
    fold_posts(exchange, fold, in.size(), start_of(shared_buffer.me()), slice);
    for (int term = 0; term < terms; ++term) {
      copy_bytes(shared_buffer.begin_post(slice[term].size()), slice[term]);
      co_await meet(exchange, mine.size());
      shared_buffer.wake_sleepers();
      copy_posts(shared_buffer, [&](int member) { return slice_of(member)[term]; });
    }
  }
}

std::size_t longest_block(const Offsets& offsets, int members) {
  std::size_t longest = 0;
  for (int i = 0; i < members; ++i) longest = std::max(longest, offsets(i + 1) - offsets(i));
  return longest;
}

}  // namespace

std::size_t longest_item(const SharedBuffer& shared_buffer) {
  return SharedBuffer::kPostBytes / shared_buffer.size();
}

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, Terms<MutableBytes> totals) {
  const bool few = mine.size() * exchange.shared_buffer()->size() <= kMostFoldedByAll;
  return (few ? allreduce_whole : allreduce_in_slices)(exchange, fold, mine, totals);
}

// Each meeting moves a portion of every slice.
Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    Terms<MutableBytes> totals) {
  SharedBuffer& shared_buffer = *exchange.shared_buffer();
  int owners = 1;
  while (slices(owners) < mine.size()) ++owners;
  const std::size_t longest = longest_block(slices, owners);
  const std::size_t most =
      std::min(longest, SharedBuffer::kPostBytes / owners / fold.item_bytes * fold.item_bytes);
  for (std::size_t done = 0; done < longest; done += most) {
    const MutableBytes post = shared_buffer.begin_post(owners * most);
    for (int owner = 0; owner < owners; ++owner) {
      copy_bytes(post.subspan(owner * most),
                 portion(blocks_in(mine, slices, owner, owner + 1), done, most));
    }
    co_await meet(exchange, mine.size());
    if (!all_agree(exchange, mine.size())) co_return;
    fold_posts(exchange, fold, post.size(), shared_buffer.me() * most,
               {portion(totals.first, done, most), totals.stride});
  }
}

Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks) {
  SharedBuffer& shared_buffer = *exchange.shared_buffer();
  const std::size_t longest = longest_block(offsets, shared_buffer.size());
  for (std::size_t done = 0; done < longest; done += SharedBuffer::kPostBytes) {
    const auto part_of = [&](int member) {
      return portion(blocks_in(blocks, offsets, member, member + 1), done,
                     SharedBuffer::kPostBytes);
    };
    copy_bytes(shared_buffer.begin_post(part_of(shared_buffer.me()).size()),
               part_of(shared_buffer.me()));
    co_await meet(exchange, blocks.size());
    if (!all_agree(exchange, blocks.size())) co_return;
    copy_posts(shared_buffer, part_of);
  }
}

// The readers follow the root's size, whatever their own is.
Routine bcast(Exchange& exchange, MutableBytes data, int root) {
  SharedBuffer& shared_buffer = *exchange.shared_buffer();
  std::size_t total = exchange.error() ? 0 : data.size();
  std::size_t done = 0;
  do {
    root == shared_buffer.me() ? shared_buffer.await_room() : shared_buffer.await_piece(root);
    co_await exchange.watch_shared_buffer();
    if (root != shared_buffer.me()) {
      check_call(exchange, shared_buffer.piece_call());
      total = shared_buffer.piece_number();
    }
    const MutableBytes piece = shared_buffer.piece(total - done);
    if (root == shared_buffer.me()) {
      copy_bytes(piece, data.subspan(done, piece.size()));
      shared_buffer.publish_piece(exchange.call(), total);
    } else if (exchange.check_size(total, data.size())) {
      copy_bytes(data.subspan(done), piece);
    }
    shared_buffer.pass_piece(piece.size());
    done += piece.size();
  } while (done < total);
}

}  // namespace tidelock::mpi::collective::on_shared_buffer
