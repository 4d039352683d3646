#include "launch/watch/writer.hpp"

#include <system_error>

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

bool Writer::has_thread() try {
  if (!thread_.joinable()) thread_ = std::thread([this] { work(); });
  return true;
} catch (const std::system_error&) {
  return false;
}

void Writer::put(int fd, std::string text) {
  taken_ += text.size();
  if (!has_thread()) return write(fd, text, true);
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
    const bool is_last = queue_.empty();
    lock.unlock();
    write(fd, text, is_last);
  }
}

void Writer::write(int fd, std::string_view text, bool is_last) {
  write_(fd, text);
  if (is_last) sync_();
  written_ += text.size();
}

}  // namespace tidelock::launch
