#include "launch/watch/writer.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kRoomBytes = 4 << 20;

}  // namespace

Writer::~Writer() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

bool Writer::has_room() const { return taken_ - written_ < kRoomBytes; }

void Writer::put(int fd, std::string text) {
  if (!thread_.joinable()) thread_ = std::thread([this] { work(); });
  taken_ += text.size();
  const std::lock_guard lock(mutex_);
  queue_.emplace_back(fd, std::move(text));
  changed_.notify_one();
}

void Writer::work() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closing_ || !queue_.empty(); });
    if (queue_.empty()) return;
    const auto [fd, text] = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    write_(fd, text);
    written_ += text.size();
  }
}

}  // namespace tidelock::launch
