#include "protocol/checkpoint/array_map.hpp"

#include "data/strided.hpp"
#include "protocol/checkpoint/notes.hpp"
#include "wire/array_table.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// So that no sum of offsets overflows. Each two levels of a real type double its bytes.
constexpr std::int64_t kFarthest = std::int64_t{1} << 56;
constexpr int kDeepest = 96;

bool is_sound(const Run& run) {
  return run.length > 0 && run.count > 0 && run.count <= kLargestSegment / run.length &&
         run.offset >= 0 && run.offset < kFarthest && run.stride < kFarthest / run.count &&
         run.stride > -kFarthest / run.count;
}

}  // namespace

void Places::add(const Run& run, const Packing& packing) {
  runs.push_back(run);
  if (is_by_field) packings.push_back(packing);
}

void Places::repeat(std::size_t first, std::int64_t count, std::int64_t stride, std::int64_t step) {
  const std::size_t end = runs.size();
  if (!is_by_field) {
    runs.resize(first + (end - first) * count);
    for (std::size_t i = end; i < runs.size(); ++i) {
      runs[i] = runs[i - (end - first)];
      runs[i].offset += stride;
    }
    return;
  }
  // A run and its copies are a grid of blocks, whose longer side makes the runs.
  for (std::size_t i = first; i < end; ++i) {
    const Run run = runs[i];
    const Packing packing = packings[i];
    if (run.count > count) {
      for (std::int64_t j = 1; j < count; ++j) {
        add({run.offset + j * stride, run.length, run.count, run.stride},
            {packing.at + j * step, packing.step});
      }
      continue;
    }
    runs[i] = {run.offset, run.length, count, stride};
    packings[i].step = step;
    for (std::int64_t j = 1; j < run.count; ++j) {
      add({run.offset + j * run.stride, run.length, count, stride},
          {packing.at + j * packing.step, step});
    }
  }
}

bool ArrayMap::take_item(std::span<const Run>& table, int depth) {
  if (table.empty() || depth > kDeepest) return false;
  Run item = table.front();
  Run shape = item;
  table = table.subspan(1);
  std::int64_t blocks = 1;  // in each of the shape's
  if (wire::is_repeat_mark(item)) {
    if (item.offset < 0 || item.offset > std::ssize(table)) return false;
    std::span inside = table.first(item.offset);
    table = table.subspan(item.offset);
    item.offset = std::ssize(repeats_);
    ArrayMap& repeat = repeats_.emplace_back();
    while (!inside.empty()) {
      if (!repeat.take_item(inside, depth + 1)) return false;
    }
    shape.length = repeat.bytes();
    blocks = repeat.blocks();
    repeat.count_ = item.count;
    repeat.stride_ = item.stride;
  }
  if (!is_sound(shape) || !is_size(starts_.back() + shape.bytes())) return false;
  items_.push_back(item);
  starts_.push_back(starts_.back() + shape.bytes());
  blocks_ += blocks * shape.count;
  return true;
}

std::size_t ArrayMap::item_at(std::int64_t offset) const {
  return std::ranges::upper_bound(starts_, offset) - starts_.begin() - 1;
}

void ArrayMap::find(const Stretch& bytes, Places& found, std::int64_t at,
                    std::int64_t shift) const {
  const std::int64_t each = starts_.back();
  for (std::int64_t next = bytes.begin; next < bytes.end;) {
    const std::int64_t into = next % each;
    const std::int64_t length = std::min(each - into, bytes.end - next);
    const std::int64_t copies = length == each ? (bytes.end - next) / each : 1;
    const std::size_t first = found.runs.size();
    find_in_one({into, into + length}, found, at + next - bytes.begin,
                shift + next / each * stride_);
    if (copies > 1) found.repeat(first, copies, stride_, each);
    next += copies * length;
  }
}

void ArrayMap::find_in_one(const Stretch& bytes, Places& found, std::int64_t at,
                           std::int64_t shift) const {
  const auto add = [&](Run run) {
    run.offset += shift;
    found.add(run, {at, run.length});
    at += run.bytes();
  };
  for (std::size_t i = item_at(bytes.begin); starts_[i] < bytes.end; ++i) {
    const Run& item = items_[i];
    const Stretch both = bytes.within(bytes_of(i));
    const Stretch part{both.begin - starts_[i], both.end - starts_[i]};
    if (wire::is_repeat_mark(item)) {
      repeats_[item.offset].find(part, found, at, shift);
      at += part.end - part.begin;
    } else if (part.end - part.begin == item.bytes()) {
      add(item);
    } else {
      std::ranges::for_each(slice({&item, 1}, part.begin, part.end), add);
    }
  }
}

}  // namespace tidelock::protocol::checkpoint
