#include "protocol/mirror/window_bytes.hpp"

#include <bit>

#include "data/strided.hpp"

namespace tidelock::protocol::mirror {
namespace {

constexpr std::int64_t kPage = 4096;

// Without a base, the server comes here for each access.
struct WatchedMemory final : Memory {
  WatchedMemory(std::byte* its_bytes, std::function<void(std::span<const Run>)> watcher)
      : Memory(watcher ? nullptr : its_bytes), bytes(its_bytes), before_write(std::move(watcher)) {}

  Result read(std::span<const Run> runs, std::byte* packed) override {
    gather(packed, bytes, runs);
    return Result::kDone;
  }
  Moved write(std::span<const Run> runs, const std::byte* packed) override {
    before_write(runs);
    for (const Run& run : runs) scatter(bytes, run, std::exchange(packed, packed + run.bytes()));
    return {};
  }

  std::byte* const bytes;
  const std::function<void(std::span<const Run>)> before_write;
};

}  // namespace

void WindowBytes::grow(std::int64_t size) {
  if (!bytes_ || size > capacity_) {
    const auto capacity = std::bit_ceil<std::uint64_t>(std::max(size, kPage));
    decltype(bytes_) larger(static_cast<std::byte*>(std::calloc(capacity, 1)));
    if (!larger) throw std::bad_alloc();
    for (const auto& [offset, bytes] : extents()) std::ranges::copy(bytes, larger.get() + offset);
    bytes_ = std::move(larger);
    capacity_ = static_cast<std::int64_t>(capacity);
  }
  size_ = size;
}

std::vector<Image::Extent> WindowBytes::extents() const {
  static constexpr std::array<std::byte, kPage> kZeros{};
  std::vector<Image::Extent> found;
  for (std::int64_t at = 0; at < size_; at += kPage) {
    const Bytes page = all().subspan(at, std::min(kPage, size_ - at));
    if (std::memcmp(page.data(), kZeros.data(), page.size()) == 0) continue;
    if (found.empty() || std::to_address(found.back().bytes.end()) != page.data()) {
      found.push_back({at, page});
    } else {
      found.back().bytes = {found.back().bytes.data(), page.data() + page.size()};
    }
  }
  return found;
}

void WindowBytes::archive(Archive& io) {
  if (io.is_reading()) *this = {};
  grow(io.pass(size_));
  std::vector<Image::Extent> used = io.is_reading() ? std::vector<Image::Extent>() : extents();
  used.resize(io.pass(used.size()));
  for (const auto& [offset, bytes] : used) {
    std::byte* place = bytes_.get() + io.pass(offset);
    io.bytes(place, io.pass(bytes.size()));
  }
}

std::unique_ptr<Memory> WindowBytes::memory(
    std::function<void(std::span<const Run>)> before_write) const {
  return std::make_unique<WatchedMemory>(bytes_.get(), std::move(before_write));
}

}  // namespace tidelock::protocol::mirror
