// A queue of text, and a thread that writes it, so that a stuck reader holds up nothing else.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

namespace tidelock::launch {

class Writer {
 public:
  using Write = std::function<void(int fd, std::string_view text)>;

  // The thread starts with the first text. While the system gives none, put() itself writes.
  // `sync` follows the last text in the queue, which counts as written only afterwards.
  explicit Writer(
      Write write, std::function<void()> sync = [] {})
      : write_(std::move(write)), sync_(std::move(sync)) {}
  // Waits until all is written.
  ~Writer();

  void put(int fd, std::string text);
  bool has_room() const;
  bool idle() const { return written_ == taken_; }
  // Bytes so far, counting those of writes that failed.
  std::uint64_t taken() const { return taken_; }
  std::uint64_t written() const { return written_; }

 private:
  bool has_thread();
  void work();
  void write(int fd, std::string_view text, bool is_last);

  Write write_;
  std::function<void()> sync_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<int, std::string>> queue_;
  bool closing_ = false;
  std::uint64_t taken_ = 0;
  std::atomic<std::uint64_t> written_ = 0;
  std::thread thread_;
};

}  // namespace tidelock::launch
