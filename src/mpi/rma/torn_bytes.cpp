#include "mpi/rma/torn_bytes.hpp"

#include "data/strided.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/window.hpp"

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

std::vector<Run> attached_of(std::span<const Run> runs, const protocol::Bounds& regions) {
  std::vector<Run> attached;
  for (const Run& run : runs) {
    if (regions.contain(run)) {
      attached.push_back(run);
      continue;
    }
    for (std::int64_t i = 0; i < run.count; ++i) {
      const std::int64_t start = run.offset + i * run.stride;
      const std::int64_t end = start + run.length;
      for (Stretch region = regions.region_from(start); region.begin < end;
           region = regions.region_from(region.end)) {
        const std::int64_t begin = std::max(start, region.begin);
        attached.push_back({begin, std::min(end, region.end) - begin});
      }
    }
  }
  return attached;
}

// Where its bytes may be in this process, from its offset 0 on.
Stretch footprint(const Window& window) {
  const auto base = static_cast<std::int64_t>(value_of(window.base));
  return window.regions ? Stretch{0, INT64_MAX} : Stretch{base, base + window.size};
}

// Adds what lies from 0 up to `size`.
void add_within(std::vector<Run>& runs, const Run& run, std::int64_t size) {
  const auto add_block = [&](std::int64_t offset) {
    const std::int64_t begin = std::max<std::int64_t>(offset, 0);
    const std::int64_t end = std::min(offset + run.length, size);
    if (begin < end) runs.push_back({begin, end - begin});
  };
  if (run.offset >= 0 && run.limit() <= size) return runs.push_back(run);
  if (run.count == 1) return add_block(run.offset);
  if (run.limit() <= 0 || run.offset >= size) return;
  const std::int64_t half = run.count / 2;
  add_within(runs, {run.offset, run.length, half, run.stride}, size);
  add_within(runs, {run.offset + half * run.stride, run.length, run.count - half, run.stride},
             size);
}

// A window that cannot answer fails its epochs as well.
std::vector<CountedReport> try_to_ask_reports(Access& access) try {
  return ask_reports(access);
} catch (const Error&) {
  return {};
}

}  // namespace

// Another window is asked outside any epoch there, and another thread may free it meanwhile.
std::vector<TornBytes::Torn> TornBytes::ask_ranges(Access& own, const Window& window) {
  const Stretch here = footprint(window);
  std::vector<Torn> all;
  const auto ask = [&](Access& access, std::int64_t shift) {
    for (const CountedReport& report : try_to_ask_reports(access)) {
      if (report.is_spoiled) continue;
      Torn torn{access.window, report.id};
      for (const auto& [run, flags] : report.ranges.packed()) {
        if (flags != 0) continue;
        add_within(torn.runs, {run.offset + shift, run.length, run.count, run.stride},
                   here.end - here.begin);
      }
      if (!torn.runs.empty()) all.push_back(std::move(torn));
    }
  };
  ask(own, 0);
  if (news_at(own).second == 0) return all;
  std::vector<std::pair<ContextId, std::int64_t>> others;
  windows.for_each([&](MPI_Win, const Window& other) {
    if (&other == &window || !footprint(other).meets(here)) return;
    others.emplace_back(other.comm->context, footprint(other).begin - here.begin);
  });
  for (const auto& [context, shift] : others) {
    Access other(context, own.target, own.peer);
    ask(other, shift);
  }
  return all;
}

void TornBytes::take_in(Access& own, const Window& window) try {
  const News news = news_at(own);
  if (news_ != news) ranges_ = ask_ranges(own, window);
  news_ = news;
  std::vector<Torn> all = ranges_;
  std::int64_t room = kMostCopied;
  for (Torn& torn : all) {
    if (window.regions) torn.runs = attached_of(torn.runs, window.regions->attached());
    const std::int64_t bytes = packed_bytes(torn.runs);
    torn.digests.resize((bytes + kPieceBytes - 1) / kPieceBytes);
    const std::int64_t copied =
        try_to_reserve(torn.copy, std::min(bytes, room - room % kPieceBytes));
    room -= copied;
    read_pieces(window.base, torn.runs, [&](std::int64_t place, Bytes piece) {
      if (place < copied) {
        torn.copy.insert(torn.copy.end(), piece.begin(), piece.end());
      } else {
        torn.digests[place / kPieceBytes] = digest(piece);
      }
    });
  }
  remembered_ = std::move(all);
} catch (const std::bad_alloc&) {
  news_ = {};
}

bool TornBytes::is_within(const Regions& regions) const {
  return std::ranges::all_of(remembered_, [&](const Torn& torn) {
    return std::ranges::all_of(torn.runs,
                               [&](const Run& run) { return regions.attached().contain(run); });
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
      const std::int64_t limit = run.offset + i * run.stride + run.length;
      for (std::int64_t offset = limit - run.length; offset < limit;) {
        for (; old != changes.runs.end() && old->limit() <= offset; ++old) before += old->bytes();
        if (old == changes.runs.end() || old->offset >= limit) break;
        offset = std::max(offset, old->offset);
        const std::int64_t block = old->count == 1 ? 0 : (offset - old->offset) / old->stride;
        const std::int64_t into = offset - old->offset - block * old->stride;
        if (into >= old->length) {
          offset += old->stride - into;
          continue;
        }
        if (const std::int64_t place = before + block * old->length + into; place != end) {
          if (has_change()) return true;
          begin = end = place;
        }
        const std::int64_t length = std::min(limit - offset, old->length - into);
        end += length;
        offset += length;
      }
    }
  }
  return has_change();
}

// An operation that changed bytes has flagged them by the time that the target answers, so the
// bytes are looked at first.
void TornBytes::compare(Access& own, const Window& window) try {
  std::vector<Torn> changed = std::exchange(remembered_, {});
  if (changed.empty() || news_at(own) == News()) return;
  for (Torn& torn : changed) {
    if (!leave_changes(torn, window.base)) torn = {};
  }
  if (std::ranges::all_of(changed, [](const Torn& torn) { return torn.report == 0; })) return;
  ranges_.clear();
  news_ = {};
  for (const Torn& still : ask_ranges(own, window)) {
    const auto changes = std::ranges::find_if(changed, [&](const Torn& torn) {
      return torn.window == still.window && torn.report == still.report;
    });
    if (changes != changed.end() && has_change_in(*changes, still.runs)) {
      Access reported(still.window, own.target, own.peer);
      spoil_report(reported, still.report);
    }
  }
} catch (const std::bad_alloc&) {
  news_ = {};
}

}  // namespace tidelock::mpi::rma
