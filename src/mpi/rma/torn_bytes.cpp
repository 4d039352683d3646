#include "mpi/rma/torn_bytes.hpp"

#include "data/strided.hpp"
#include "mpi/rma/queries.hpp"

namespace tidelock::mpi::rma {
namespace {

constexpr std::int64_t kPieceBytes = 4096;
constexpr std::int64_t kMostCopied = 16 << 20;

// Calls `take` with the place of each piece among the packed bytes, and its bytes.
template <class Take>
void read_pieces(const void* base, std::span<const Run> runs, Take take) {
  std::array<std::byte, kPieceBytes> piece;
  std::int64_t place = 0;
  std::int64_t filled = 0;
  for (const Run& run : runs) {
    for (std::int64_t done = 0; done < run.bytes();) {
      const std::int64_t into = done % run.length;
      const std::int64_t room = kPieceBytes - filled;
      Run part{run.offset + done / run.length * run.stride + into,
               std::min(run.length - into, room), 1, run.stride};
      if (part.length == run.length) part.count = std::min(room, run.bytes() - done) / run.length;
      gather(&piece[filled], byte_at(base, 0), {&part, 1});
      done += part.bytes();
      filled += part.bytes();
      if (filled < kPieceBytes) continue;
      take(place, Bytes(piece));
      place += std::exchange(filled, 0);
    }
  }
  if (filled > 0) take(place, Bytes(piece).first(filled));
}

std::size_t digest(Bytes piece) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(piece.data()), piece.size()});
}

bool is_any_set(Bytes changes) {
  return std::ranges::any_of(changes, [](std::byte change) { return change != std::byte{}; });
}

// Returns how many bytes it has reserved.
std::int64_t try_to_reserve(std::vector<std::byte>& copy, std::int64_t bytes) try {
  copy.reserve(bytes);
  return bytes;
} catch (const std::bad_alloc&) {
  return 0;
}

std::vector<Run> attached_of(std::span<const Run> runs, const Regions& regions) {
  std::vector<Run> attached;
  for (const Run& run : runs) {
    if (regions.contain(run)) {
      attached.push_back(run);
      continue;
    }
    for (std::int64_t i = 0; i < run.count; ++i) {
      const Run block{run.offset + i * run.stride, run.length};
      if (regions.contain(block)) attached.push_back(block);
    }
  }
  return attached;
}

}  // namespace

// A window that cannot answer fails the epoch as well.
std::vector<TornBytes::Torn> TornBytes::ask_ranges(Access& own) try {
  std::vector<Torn> all;
  for (const CountedReport& report : ask_reports(own)) {
    if (report.is_spoiled) continue;
    Torn torn{report.id};
    for (const auto& [run, flags] : report.ranges.packed()) {
      if (flags == 0) torn.runs.push_back(run);
    }
    if (!torn.runs.empty()) all.push_back(std::move(torn));
  }
  return all;
} catch (const Error&) {
  return {};
}

void TornBytes::take_in(Access& own, const void* base, const std::optional<Regions>& regions) try {
  const wire::ReportId newest = own.gate->user().newest_report();
  if (newest_ != newest) ranges_ = ask_ranges(own);
  newest_ = newest;
  std::vector<Torn> all = ranges_;
  std::int64_t room = kMostCopied;
  for (Torn& torn : all) {
    if (regions) torn.runs = attached_of(torn.runs, *regions);
    const std::int64_t bytes = packed_bytes(torn.runs);
    torn.digests.resize((bytes + kPieceBytes - 1) / kPieceBytes);
    const std::int64_t copied =
        try_to_reserve(torn.copy, std::min(bytes, room - room % kPieceBytes));
    room -= copied;
    read_pieces(base, torn.runs, [&](std::int64_t place, Bytes piece) {
      if (place < copied) {
        torn.copy.insert(torn.copy.end(), piece.begin(), piece.end());
      } else {
        torn.digests[place / kPieceBytes] = digest(piece);
      }
    });
  }
  remembered_ = std::move(all);
} catch (const std::bad_alloc&) {
  newest_ = 0;
}

bool TornBytes::is_within(const Regions& regions) const {
  return std::ranges::all_of(remembered_, [&](const Torn& torn) {
    return std::ranges::all_of(torn.runs, [&](const Run& run) { return regions.contain(run); });
  });
}

// Afterwards the copy and the digests are zero except where something has changed. Returns whether
// anything has.
bool TornBytes::leave_changes(Torn& torn, const void* base) {
  bool changed = false;
  read_pieces(base, torn.runs, [&](std::int64_t place, Bytes piece) {
    if (place >= std::ssize(torn.copy)) {
      changed |= (torn.digests[place / kPieceBytes] ^= digest(piece)) != 0;
      return;
    }
    std::byte* copy = &torn.copy[place];
    changed |= std::memcmp(copy, piece.data(), piece.size()) != 0;
    std::ranges::transform(piece, std::span(copy, piece.size()), copy, std::bit_xor());
  });
  return changed;
}

// A digest cannot tell which bytes have changed, so it counts only if all of its piece is still
// torn.
bool TornBytes::has_change_in(const Torn& changes, std::span<const Run> still_torn) {
  const std::int64_t total = packed_bytes(changes.runs);
  const std::int64_t copied = std::ssize(changes.copy);
  std::int64_t begin = 0;  // of the packed bytes that are still torn without a gap
  std::int64_t end = 0;
  const auto has_change = [&] {
    if (begin < copied &&
        is_any_set(Bytes(changes.copy).first(std::min(end, copied)).subspan(begin))) {
      return true;
    }
    const std::int64_t last = end == total ? std::ssize(changes.digests) : end / kPieceBytes;
    for (std::int64_t i = (begin + kPieceBytes - 1) / kPieceBytes; i < last; ++i) {
      if (changes.digests[i] != 0) return true;
    }
    return false;
  };
  auto old = changes.runs.begin();
  std::int64_t before = 0;  // packed bytes, of the runs before that one
  for (const Run& run : still_torn) {
    for (std::int64_t i = 0; i < run.count; ++i) {
      const std::int64_t offset = run.offset + i * run.stride;
      for (; old != changes.runs.end() && old->limit() <= offset; ++old) before += old->bytes();
      if (old == changes.runs.end() || offset < old->offset) continue;
      const std::int64_t block = old->count == 1 ? 0 : (offset - old->offset) / old->stride;
      const std::int64_t into = offset - old->offset - block * old->stride;
      if (into >= old->length) continue;
      if (const std::int64_t place = before + block * old->length + into; place != end) {
        if (has_change()) return true;
        begin = end = place;
      }
      end += std::min(run.length, old->length - into);
    }
  }
  return has_change();
}

// An operation that changed bytes has flagged them by the time that the target answers, so the
// bytes are looked at first.
void TornBytes::compare(Access& own, const void* base) try {
  std::vector<Torn> changed = std::exchange(remembered_, {});
  if (changed.empty() || own.gate->user().newest_report() == 0) return;
  for (Torn& torn : changed) {
    if (!leave_changes(torn, base)) torn = {};
  }
  if (std::ranges::all_of(changed, [](const Torn& torn) { return torn.report == 0; })) return;
  ranges_.clear();
  newest_ = 0;
  for (const Torn& still : ask_ranges(own)) {
    const auto changes = std::ranges::find(changed, still.report, &Torn::report);
    if (changes != changed.end() && has_change_in(*changes, still.runs)) {
      spoil_report(own, still.report);
    }
  }
} catch (const std::bad_alloc&) {
  newest_ = 0;
}

}  // namespace tidelock::mpi::rma
