#include "mpi/memory/spans.hpp"

#include "base/memory_limits.hpp"
#include "mpi/core/error.hpp"

namespace tidelock::mpi::memory {
namespace {

constexpr std::size_t kUsualBlock = 32 << 20;  // new ones double the total, up to this size

std::size_t lead_to(std::size_t alignment, const std::byte* start) {
  return -reinterpret_cast<std::uintptr_t>(start) % alignment;
}

std::byte* tightest_in(const auto& spans, std::size_t bytes, std::size_t alignment) {
  auto fit = spans.lower_bound({bytes, nullptr});
  if (fit != spans.end() && lead_to(alignment, fit->second) > fit->first - bytes) {
    fit = spans.lower_bound({bytes + alignment - page_bytes(), nullptr});
  }
  return fit != spans.end() ? fit->second : nullptr;
}

}  // namespace

// The tightest span is taken, from its start. One whose pages all exist comes first.
std::byte* Spans::take(std::size_t bytes, std::size_t alignment) {
  std::byte* fit = tightest_in(by_kept_, bytes, alignment);
  if (fit == nullptr) fit = tightest_in(by_size_, bytes, alignment);
  Place place;
  if (fit == nullptr) {
    place = add_block(bytes, alignment);
  } else {
    place = spans_.find(fit);
    place->second.block->restore(place->first + lead_to(alignment, place->first), bytes);
    mark_taken(place);
  }
  if (const std::size_t lead = lead_to(alignment, place->first); lead > 0) {
    mark_free(std::exchange(place, split(place, lead)));
  }
  if (place->second.bytes > bytes) mark_free(split(place, bytes));
  return place->first;
}

bool Spans::give_back(const std::byte* start) {
  auto place = spans_.find(start);
  if (place == spans_.end() || place->second.is_free) return false;
  Span& span = place->second;
  span.kept = span.bytes;
  const auto can_join = [&](Place other) {
    return other != spans_.end() && other->second.is_free && other->second.block == span.block;
  };
  if (can_join(std::next(place))) {
    mark_taken(std::next(place));
    join_next(place);
  }
  if (place != spans_.begin() && can_join(std::prev(place))) {
    mark_taken(--place);
    join_next(place);
  }
  // An unused Block counts at least by half, so that few addresses are kept either.
  Span& all = place->second;
  if (is_whole(all)) all.kept = std::max<std::size_t>(all.kept, whole_pages(all.bytes / 2));
  mark_free(place);
  return true;
}

void Spans::keep_at_most(std::size_t bytes) {
  if (kept_ <= bytes) return;
  // One that is too large by itself must not drive out the others first.
  if (const auto newest = spans_.find(by_age_.back()); newest->second.kept > bytes) {
    shed(newest, newest->second.kept);
  }
  while (kept_ > bytes) shed(spans_.find(by_age_.front()), whole_pages(kept_ - bytes));
}

// Gives up the last so many of the span's kept bytes, or all. What is left stays first in line.
void Spans::shed(Place place, std::size_t bytes) {
  Span& span = place->second;
  mark_taken(place);
  bytes = std::min(bytes, span.kept);
  span.kept -= bytes;
  if (span.kept == 0 && is_whole(span)) {
    block_bytes_ -= span.bytes;
    spans_.erase(place);
    return;
  }
  span.block->drop(place->first + span.kept, bytes);
  mark_free(place);
  if (span.kept > 0) by_age_.splice(by_age_.begin(), by_age_, span.by_age);
}

// Under a limit, there may be room only for what was asked.
Spans::Place Spans::add_block(std::size_t bytes, std::size_t alignment) {
  const auto make = [&](std::size_t size) {
    return std::make_shared<const Block>(static_cast<std::int64_t>(size), alignment);
  };
  std::shared_ptr<const Block> block;
  if (const std::size_t usual = std::min(block_bytes_, kUsualBlock);
      usual > bytes && Block::has_own_room(usual)) {
    std::optional<Error> refusal;
    attempt(refusal, [&] { block = make(usual); });
  }
  if (!block) block = make(bytes);
  block_bytes_ += block->size();
  return spans_.emplace(block->data(), Span{block, static_cast<std::size_t>(block->size())}).first;
}

// These two are for spans that are marked as taken. The first returns the part after `bytes`.
Spans::Place Spans::split(Place place, std::size_t bytes) {
  Span& span = place->second;
  const std::size_t kept = std::min(span.kept, bytes);
  const auto rest = spans_.emplace_hint(
      std::next(place), place->first + bytes,
      Span{.block = span.block, .bytes = span.bytes - bytes, .kept = span.kept - kept});
  span.bytes = bytes;
  span.kept = kept;
  return rest;
}

void Spans::join_next(Place place) {
  Span& span = place->second;
  const auto next = std::next(place);
  if (next->second.kept > 0) span.kept = span.bytes + next->second.kept;
  span.bytes += next->second.bytes;
  spans_.erase(next);
}

void Spans::mark_free(Place place) {
  auto& [start, span] = *place;
  by_size_.emplace(span.bytes, start);
  by_kept_.emplace(span.kept, start);
  if (span.kept > 0) span.by_age = by_age_.insert(by_age_.end(), start);
  kept_ += span.kept;
  span.is_free = true;
}

void Spans::mark_taken(Place place) {
  auto& [start, span] = *place;
  by_size_.erase({span.bytes, start});
  by_kept_.erase({span.kept, start});
  if (span.kept > 0) by_age_.erase(span.by_age);
  kept_ -= span.kept;
  span.is_free = false;
}

}  // namespace tidelock::mpi::memory
