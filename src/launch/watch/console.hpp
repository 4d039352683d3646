// Where ranks' output and Tidelock's own lines end up. A thread does the writing, so that a reader
// who has stopped reading holds up no signal and no verdict.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/fd.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

class Console {
 public:
  // Output that a standard descriptor will not take goes to the first of `spool_paths` that opens.
  explicit Console(bool label, Strings spool_paths = {});
  ~Console();

  // `stream` is STDOUT_FILENO or STDERR_FILENO.
  void rank_output(Rank rank, int stream, std::string_view text);
  void say(std::string_view line);

  bool has_room() const;
  bool idle() const { return queued_bytes_ == 0; }
  // The errno of a write that failed, or 0.
  int error() const { return error_; }

 private:
  struct Piece {
    int stream;
    std::string text;
  };

  void put(int stream, std::optional<Rank> author, std::string_view label, std::string_view text);
  void write_pieces();
  void write_piece(const Piece& piece);

  bool label_;
  Strings spool_paths_;
  Fd spool_;
  std::array<std::optional<Rank>, 3> unfinished_line_;  // by stream
  bool streams_merged_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Piece> queue_;
  bool closing_ = false;
  std::atomic<std::size_t> queued_bytes_ = 0;
  std::atomic<int> error_ = 0;
  std::thread writer_;
};

}  // namespace tidelock::launch
