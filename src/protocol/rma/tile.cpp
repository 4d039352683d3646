#include "protocol/rma/tile.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/flat_map.hpp>
#include <boost/range/adaptor/reversed.hpp>

namespace tidelock::protocol {
namespace {

using Mark = Tile::Mark;
using Word = std::uint64_t;

constexpr std::size_t kWords = Tile::kBytes / 64;
using Bitmap = Tile::Bitmap;

constexpr Effort kPerMark = 20;
constexpr Effort kPerWeight = 8;
constexpr Effort kPerBitmap = 500;

std::uint32_t weight_of(const Mark& mark) { return mark.count * (1 + mark.length / 64); }

Mark mark_of(const Run& run, BatchId batch, bool rewritten, bool assumed) {
  return {static_cast<std::uint16_t>(run.offset),
          static_cast<std::uint16_t>(run.length),
          static_cast<std::uint16_t>(run.count),
          static_cast<std::uint16_t>(run.count == 1 ? 0 : run.stride),
          batch,
          rewritten,
          assumed};
}

// Calls visit(index, bits) for the words of a bitmap that the mark touches.
template <class Visit>
void for_each_word(const Mark mark, Visit visit) {
  for (std::uint32_t i = 0, start = mark.offset; i < mark.count; ++i, start += mark.stride) {
    const std::uint32_t last = start + mark.length - 1;
    Word bits = ~Word{0} << start % 64;
    for (std::uint32_t word = start / 64; word < last / 64; ++word) {
      visit(word, std::exchange(bits, ~Word{0}));
    }
    visit(last / 64, bits & ~Word{0} >> (63 - last % 64));
  }
}

// Calls visit(first, length) for each stretch of ones.
template <class Visit>
void for_each_stretch(Word bits, Visit visit) {
  while (bits != 0) {
    const int first = std::countr_zero(bits);
    visit(first, std::countr_one(bits >> first));
    bits &= bits + (Word{1} << first);
  }
}

// What some marks add up to.
struct Coverage {
  Bitmap written{};
  Bitmap intact{};  // by every later write
};

// Goes through the marks from the newest, after which `later` was written.
// coverage_of(mark) says where one counts, or is null.
template <class CoverageOf>
void cover(std::span<const Mark> marks, Bitmap later, CoverageOf coverage_of) {
  for (auto place = marks.rbegin(); place != marks.rend(); ++place) {
    const Mark& mark = *place;
    const Word rewrites = mark.rewritten || mark.assumed ? 0 : ~Word{0};
    const Word may_be_intact = mark.rewritten ? 0 : ~Word{0};
    if (Coverage* coverage = coverage_of(mark)) {
      for_each_word(mark, [&](std::size_t word, Word bits) {
        coverage->written[word] |= bits;
        coverage->intact[word] |= bits & ~later[word] & may_be_intact;
        later[word] |= bits & rewrites;
      });
    } else if (rewrites != 0) {
      for_each_word(mark, [&](std::size_t word, Word bits) { later[word] |= bits; });
    }
  }
}

// Appends the marks that say as much as all of one batch's did.
void restate(const Coverage& coverage, const Mark& like, RangePacker& packer,
             std::vector<Mark>& marks) {
  for (const bool rewritten : {true, false}) {
    for (std::size_t word = 0; word < kWords; ++word) {
      const Word intact = coverage.intact[word];
      for_each_stretch(rewritten ? coverage.written[word] & ~intact : intact,
                       [&](std::int64_t first, std::int64_t length) {
                         packer.add(static_cast<std::int64_t>(word) * 64 + first, length, 0);
                       });
    }
    packer.finish();
    for (const wire::Ranges& each : packer.packed) {
      marks.push_back(mark_of(each.run, like.batch, rewritten, like.assumed));
    }
    packer.packed.clear();
  }
}

}  // namespace

Effort Tile::add(const Run& run, BatchId batch, bool assumed, const Batches& batches) {
  const Mark mark = mark_of(run, batch, false, assumed);
  const bool saved = batches.find(batch) == nullptr;
  if (saved && !overwritten_ && ++saved_marks_ > kMostSavedMarks) {
    overwritten_ = std::make_unique<Bitmap>();
  }
  Effort effort = kPerMark;
  if (overwritten_ && assumed) {
    effort += tidy(batches, *std::exchange(overwritten_, nullptr));
  } else if (overwritten_) {
    Bitmap& overwritten = *overwritten_;
    for_each_word(mark, [&](std::size_t word, Word bits) {
      overwritten[word] = saved ? overwritten[word] | bits : overwritten[word] & ~bits;
    });
    effort += weight_of(mark);
    if (saved) return effort;
  }
  weight_ += weight_of(mark);
  marks_.push_back(mark);
  return effort + (marks_.size() > most_marks_ || weight_ > most_weight_ ? tidy(batches) : 0);
}

// Leaves each unsaved batch with every byte once, and keeps of saved ones only what they rewrote.
Effort Tile::tidy(const Batches& batches, const Bitmap& later) {
  std::vector<std::pair<Mark, Coverage>> unsaved;  // by their last marks, the newest first
  boost::container::flat_map<BatchId, std::size_t> places;
  cover(marks_, later, [&](const Mark& mark) -> Coverage* {
    if (batches.find(mark.batch) == nullptr) return nullptr;
    const auto [place, added] = places.try_emplace(BatchId{mark.batch}, unsaved.size());
    if (added) unsaved.emplace_back().first = mark;
    return &unsaved[place->second].second;
  });
  const Effort effort = kPerWeight * weight_ + kPerBitmap * (1 + std::ssize(unsaved));

  std::vector<Mark> kept;
  RangePacker packer;
  // Intact bytes belong to one batch only, except that assumed ones may lie over older ones and
  // under none. So these go last, where no other mark rewrites them.
  for (const bool assumed : {false, true}) {
    for (const auto& [last, coverage] : boost::adaptors::reverse(unsaved)) {
      if (last.assumed == assumed) restate(coverage, last, packer, kept);
    }
  }
  weight_ = 0;
  for (const Mark& mark : kept) weight_ += weight_of(mark);
  most_marks_ = kSpareMarks + std::max<std::size_t>(2 * kept.size(), weight_ / 4);
  most_weight_ = kSpareWeight + 2 * weight_;
  marks_ = std::move(kept);
  if (marks_.empty()) *this = {};
  return effort;
}

// Whether each mark lies wholly above the one before, so that none has rewritten another.
bool Tile::is_in_order() const {
  return std::ranges::adjacent_find(marks_, [](const Mark& one, const Mark& next) {
           return next.offset < one.offset + (one.count - 1) * one.stride + one.length;
         }) == marks_.end();
}

Effort Tile::read(wire::ReportId report, const Batches& batches, std::int64_t base,
                  RangePacker& out) const {
  const auto batch_of = [&](const Mark& mark) {
    const Batch* batch = batches.find(mark.batch);
    return batch != nullptr && batch->report == report ? batch : nullptr;
  };
  const Effort effort = kPerMark * (1 + std::ssize(marks_));
  const auto first = std::ranges::find_if(marks_, batch_of);
  if (first == marks_.end()) return effort;
  const auto flag_if = [](bool rewritten) {
    return rewritten ? std::uint64_t{wire::kRewritten} : 0;
  };
  if (!overwritten_ && is_in_order()) {
    for (const Mark& mark : marks_) {
      const Batch* batch = batch_of(mark);
      if (batch != nullptr) out.add(mark.run(base), batch->flags | flag_if(mark.rewritten));
    }
    return effort;
  }

  // A holder's writes that are in doubt came before its others.
  Coverage doubted;
  Coverage sure;
  cover({first, marks_.end()}, overwritten_ ? *overwritten_ : Bitmap{},
        [&](const Mark& mark) -> Coverage* {
          const Batch* batch = batch_of(mark);
          return batch == nullptr ? nullptr : batch->flags == wire::kInDoubt ? &doubted : &sure;
        });
  const std::uint64_t sure_flags = batch_of(*first)->flags & wire::kDirect;
  for (std::size_t word = 0; word < kWords; ++word) {
    const Word doubt = doubted.written[word] & ~sure.written[word];
    const Word intact = sure.intact[word] | (doubted.intact[word] & doubt);
    const auto differs = [](Word bits, int at) { return (bits >> at & 1) != 0 ? ~bits : bits; };
    for (Word rest = sure.written[word] | doubt; rest != 0;) {
      const int at = std::countr_zero(rest);
      const Word ends = ~rest | differs(doubt, at) | differs(intact, at);
      const int length = std::min(std::countr_zero(ends >> at), 64 - at);
      out.add(base + static_cast<std::int64_t>(word) * 64 + at, length,
              ((doubt >> at & 1) != 0 ? wire::kInDoubt : sure_flags) |
                  flag_if((intact >> at & 1) == 0));
      rest &= at + length == 64 ? 0 : ~Word{0} << (at + length);
    }
  }
  return effort + kPerWeight * weight_ + 2 * kPerBitmap;
}

}  // namespace tidelock::protocol
