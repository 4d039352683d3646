#include "protocol/checkpoint/arrays.hpp"

#include "data/strided.hpp"
#include "protocol/checkpoint/notes.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::int64_t kFarthest = std::int64_t{1} << 60;
constexpr std::uint64_t kRunsAtOnce = 2048;  // so that a false count takes no memory

bool is_sound(const Run& run) {
  return run.length > 0 && run.count > 0 && run.count <= kLargestSegment / run.length &&
         run.offset >= 0 && run.offset < kFarthest && run.stride < kFarthest / run.count &&
         run.stride > -kFarthest / run.count;
}

class Arrays final : public Memory {
 public:
  explicit Arrays(std::unique_ptr<Memory> all) : Memory(nullptr), all_(std::move(all)) {}

  std::int64_t size() const { return starts_.back(); }

  bool take_table(const wire::CheckpointArrays& table) {
    if (table.runs >= kFarthest) return false;
    while (runs_.size() < table.count) {
      const std::size_t had = runs_.size();
      runs_.resize(had + std::min(table.count - had, kRunsAtOnce));
      const std::span added = std::span(runs_).subspan(had);
      const Run place{static_cast<std::int64_t>(table.runs + had * sizeof(Run)),
                      static_cast<std::int64_t>(added.size_bytes())};
      if (all_->read({&place, 1}, std::as_writable_bytes(added).data()) != Result::kDone)
        return false;
      for (const Run& run : added) {
        if (!is_sound(run) || !is_size(size() + run.bytes())) return false;
        starts_.push_back(size() + run.bytes());
      }
    }
    return true;
  }

  Result read(std::span<const Run> runs, std::byte* packed) override {
    return all_->read(addresses_of(runs), packed);
  }
  Moved write(std::span<const Run> runs, const std::byte* packed) override {
    return all_->write(addresses_of(runs), packed);
  }

 private:
  std::vector<Run> addresses_of(std::span<const Run> runs) const {
    std::vector<Run> found;
    for_each_block(runs, [&](const Stretch& block) {
      const auto first = std::ranges::upper_bound(starts_, block.begin) - 1;
      const auto end = std::ranges::lower_bound(starts_, block.end);
      const std::vector<Run> parts =
          slice(std::span(runs_).subspan(first - starts_.begin(), end - first),
                block.begin - *first, block.end - *first);
      found.insert(found.end(), parts.begin(), parts.end());
    });
    return found;
  }

  const std::unique_ptr<Memory> all_;
  std::vector<Run> runs_;
  std::vector<std::int64_t> starts_{0};  // of each run in the segment, and then its end
};

}  // namespace

Window open_arrays(std::unique_ptr<Memory> all, const wire::CheckpointArrays& arrays) {
  if (!all) return {};
  auto memory = std::make_shared<Arrays>(std::move(all));
  if (!memory->take_table(arrays)) return {};
  const std::int64_t size = memory->size();
  return {std::move(memory), size};
}

}  // namespace tidelock::protocol::checkpoint
