#include "mpi/file/merge.hpp"

#include <algorithm>
#include <numeric>

#include "mpi/file/block_writer.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/share.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::file {
namespace {

using collective::Routine;

constexpr std::int64_t kSmallestChunk = 256 << 10;

struct NextChunk {
  void add(const NextChunk& lower) { chunk = std::min(chunk, lower.chunk); }

  std::int64_t chunk;
};

template <class Items>
MutableBytes bytes_of(Items& items) {
  return std::as_writable_bytes(std::span(items));
}

}  // namespace

Merge::Merge(collective::Exchange& exchange, File& file, Access& access, const Hints& hints,
             ByteSpan span, FirstError& first_error)
    : exchange_(exchange),
      file_(file),
      access_(access),
      first_error_(first_error),
      me_(file.comm->rank()),
      chunk_bytes_(hints.chunk_bytes),
      mergers_(std::min(hints.most_mergers, std::ssize(file.mergers))) {
  // Reads of one file can run side by side. A write that shares a stripe with another waits for it.
  while (access.direction == Direction::kRead && chunk_bytes_ >= 2 * kSmallestChunk &&
         chunk_bytes_ * mergers_ > span.end - span.begin) {
    chunk_bytes_ /= 2;
  }
  first_chunk_ = span.begin / chunk_bytes_;
  chunks_ = (span.end - 1) / chunk_bytes_ + 1 - first_chunk_;
}

int Merge::merger_of(std::int64_t chunk) const {
  return file_.mergers[(first_chunk_ + chunk) % mergers_];
}

std::int64_t Merge::end_of_chunk(std::int64_t chunk) const {
  return (first_chunk_ + chunk + 1) * chunk_bytes_;
}

std::span<const Merge::Piece> Merge::take_round(std::span<const Piece>& pieces,
                                                std::int64_t round) const {
  std::size_t count = 0;
  while (count < pieces.size() && pieces[count].chunk / mergers_ == round) ++count;
  return std::exchange(pieces, pieces.subspan(count)).first(count);
}

void Merge::list_own_pieces() {
  for (Walk walk = access_.walk; !walk.done();) {
    Piece& piece =
        own_pieces_.emplace_back(Piece{walk.offset() / chunk_bytes_ - first_chunk_, me_});
    for (const std::int64_t end = end_of_chunk(piece.chunk); !walk.done() && walk.offset() < end;) {
      ++piece.runs;
      piece.bytes += walk.next(end).bytes();
    }
  }
}

Routine Merge::announce() {
  const std::int64_t busy = std::min(mergers_, chunks_);
  std::vector<std::vector<Piece>> lists(busy);
  for (const Piece& piece : own_pieces_) lists[piece.chunk % mergers_].push_back(piece);
  std::vector<std::size_t> lengths(busy);
  std::vector<std::size_t> counts;  // of each rank's pieces here
  for (std::int64_t i = 0; i < busy; ++i) {
    lengths[i] = lists[i].size();
    if (merger_of(i) == me_) {
      served_pieces_ = lists[i];
      counts.resize(file_.comm->size());
    } else {
      exchange_.send(merger_of(i), bytes_of(lengths).subspan(8 * i, 8));
      exchange_.send_some(merger_of(i), bytes_of(lists[i]));
    }
  }
  for (int rank = 0; rank < std::ssize(counts); ++rank) {
    if (rank != me_) exchange_.receive(rank, bytes_of(counts).subspan(8 * std::size_t(rank), 8));
  }
  co_await exchange_.receipts();
  std::size_t at = served_pieces_.size();
  served_pieces_.resize(std::accumulate(counts.begin(), counts.end(), at));
  for (int rank = 0; rank < std::ssize(counts); at += counts[rank++]) {
    const auto list = std::span(served_pieces_).subspan(at, counts[rank]);
    exchange_.receive_some(rank, bytes_of(list));
  }
  co_await exchange_.round();
  std::ranges::sort(served_pieces_, {}, [](const Piece& p) { return std::pair(p.chunk, p.rank); });
}

void Merge::prepare_own(std::span<const Piece> pieces) {
  own_runs_.clear();
  own_bytes_ = 0;
  for (const Piece& piece : pieces) {
    own_bytes_ += piece.bytes;
    for (std::int64_t i = 0; i < piece.runs; ++i) {
      own_runs_.push_back(access_.walk.next(end_of_chunk(piece.chunk)));
    }
  }
  Payload& payload = access_.payload;
  std::byte* bytes = access_.direction == Direction::kRead
                         ? payload.room(own_bytes_).data()
                         : const_cast<std::byte*>(payload.take(own_bytes_).data());
  Run* runs = own_runs_.data();
  own_.clear();
  for (const Piece& piece : pieces) {
    own_.push_back(
        {merger_of(piece.chunk), {runs, runs + piece.runs}, {bytes, bytes + piece.bytes}});
    runs += piece.runs;
    bytes += piece.bytes;
  }
}

// This rank's own piece stays where it is.
void Merge::prepare_served(std::span<const Piece> pieces) {
  Piece all{};
  for (const Piece& piece : pieces) {
    if (piece.rank == me_) continue;
    all.runs += piece.runs;
    all.bytes += piece.bytes;
  }
  served_runs_.resize(all.runs);
  Run* runs = served_runs_.data();
  std::byte* bytes = served_bytes_.take(all.bytes).data();
  served_.clear();
  for (const Piece& piece : pieces) {
    if (piece.rank == me_) {
      served_.push_back(*std::ranges::find(own_, me_, &Parcel::peer));
      continue;
    }
    served_.push_back(
        {static_cast<int>(piece.rank), {runs, runs + piece.runs}, {bytes, bytes + piece.bytes}});
    runs += piece.runs;
    bytes += piece.bytes;
  }
}

ByteSpan Merge::served_span() const {
  ByteSpan span{Walk::kBeyond, 0};
  for (const Parcel& parcel : served_) {
    span = {std::min(span.begin, parcel.runs.front().offset),
            std::max(span.end, end_of(parcel.runs.back()))};
  }
  return span;
}

void Merge::assemble_chunk() {
  const ByteSpan span = served_span();
  unwritten_ = chunk_.take(span.end - span.begin);
  unwritten_at_ = span.begin;
  coverage_.reset(std::ssize(unwritten_));
  for (const Parcel& parcel : served_) {
    const std::byte* bytes = parcel.bytes.data();
    for (const Run& run : parcel.runs) {
      scatter(byte_at(unwritten_.data(), -span.begin), run,
              std::exchange(bytes, bytes + run.bytes()));
      coverage_.add(run, -span.begin);
    }
  }
}

ByteSpan Merge::unwritten_span() const {
  return {unwritten_at_, unwritten_at_ + std::ssize(unwritten_)};
}

// Only covered bytes are written, since the rest may be anybody's.
void Merge::write_unguarded() {
  if (file_.merges_over || port::expelled()) {
    throw Error(MPI_ERR_IO, "the file's collective calls have failed");
  }
  BlockWriter writer(*file_.storage);
  coverage_.for_each([&](std::size_t at, std::size_t length) {
    writer.add(unwritten_at_ + static_cast<std::int64_t>(at), unwritten_.subspan(at, length));
  });
  writer.flush();
}

void Merge::write_chunk() {
  if (unwritten_.empty()) return;
  first_error_.attempt([&] {
    const Guard guard(*file_.storage, unwritten_span(), Guard::Use::kWrite, Guard::Need::kNone);
    write_unguarded();
  });
  unwritten_ = {};
}

void Merge::read_chunk() {
  const ByteSpan span = served_span();
  const MutableBytes chunk = chunk_.take(span.end - span.begin);
  const Guard guard(*file_.storage, span, Guard::Use::kRead, Guard::Need::kNone);
  if (file_.storage->read(span.begin, chunk) < std::ssize(chunk)) {
    throw Error(MPI_ERR_IO, "{} ends before byte {}, though it was longer when the call began",
                file_.storage->path(), span.end);
  }
  for (const Parcel& parcel : served_) {
    gather(parcel.bytes.data(), byte_at(chunk.data(), -span.begin), parcel.runs);
  }
}

Routine Merge::write_round() {
  for (const Parcel& parcel : own_) {
    if (parcel.peer == me_) continue;
    exchange_.send(parcel.peer, bytes_of(parcel.runs));
    exchange_.send(parcel.peer, parcel.bytes);
  }
  for (const Parcel& parcel : served_) {
    if (parcel.peer == me_) continue;
    exchange_.receive(parcel.peer, bytes_of(parcel.runs));
    exchange_.receive(parcel.peer, parcel.bytes);
  }
  write_chunk();  // that of the round before, while this one's pieces travel
  co_await exchange_.round();
  if (!served_.empty()) assemble_chunk();
}

Routine Merge::read_round() {
  for (const Parcel& parcel : own_) {
    if (parcel.peer != me_) exchange_.send(parcel.peer, bytes_of(parcel.runs));
  }
  for (const Parcel& parcel : served_) {
    if (parcel.peer != me_) exchange_.receive(parcel.peer, bytes_of(parcel.runs));
  }
  co_await exchange_.receipts();
  for (const Parcel& parcel : own_) {
    if (parcel.peer != me_) exchange_.receive(parcel.peer, parcel.bytes);
  }
  if (!served_.empty()) first_error_.attempt([this] { read_chunk(); });
  for (const Parcel& parcel : served_) {
    if (parcel.peer != me_) exchange_.send(parcel.peer, parcel.bytes);
  }
  co_await exchange_.round();
  access_.payload.fill(own_bytes_);
}

Routine Merge::run(WriteTurns* turns) {
  list_own_pieces();
  co_await announce();
  std::span<const Piece> own = own_pieces_;
  std::span<const Piece> served = served_pieces_;
  while (true) {
    NextChunk next{
        std::min(own.empty() ? chunks_ : own[0].chunk, served.empty() ? chunks_ : served[0].chunk)};
    if (turns != nullptr) co_await share(exchange_, next);
    if (next.chunk == chunks_) break;
    prepare_own(take_round(own, next.chunk / mergers_));
    prepare_served(take_round(served, next.chunk / mergers_));
    Routine step = access_.direction == Direction::kRead ? read_round() : write_round();
    co_await step;
    if (turns == nullptr) continue;
    step = turns->run(unwritten_span(), [this] { write_unguarded(); });
    co_await step;
    unwritten_ = {};
  }
  write_chunk();
}

}  // namespace tidelock::mpi::file
