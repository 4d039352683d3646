// Stands between the launcher's input, if that is a pipe or a socket, and a rank 0 on the same
// host.
//
// The pipe's end may only mean that a hangup has killed its writer along with the launcher. So the
// rank sees it only once the launcher has shown that it outlived the writer. The tap takes from the
// pipe only what the rank has read, and leaves the rest to a script's later commands.
#pragma once

#include "engine/poller.hpp"

namespace tidelock::launch {

class PipeTap {
 public:
  // `to_rank` is the writing end of an empty pipe. `on_closed` gets 0 when `source` has lost its
  // writers, or the errno with which it broke.
  PipeTap(Fd source, bool is_socket, Fd to_rank, engine::Poller& poller,
          std::function<void(int)> on_closed);
  ~PipeTap() { close(); }
  PipeTap(const PipeTap&) = delete;
  PipeTap& operator=(const PipeTap&) = delete;

  // The launcher was there after that.
  void confirm_end();
  bool has_had_input() const { return has_had_input_; }
  // The rank has read all, and the end is not confirmed.
  bool is_used_up() const { return is_used_up_ && to_rank_; }

 private:
  void pass_on();
  void look_again();
  ssize_t show_piece();
  void take_what_was_read();
  void close();

  Fd source_;
  bool is_socket_;
  Fd to_rank_;
  Fd null_;
  Fd timer_;
  engine::Poller& poller_;
  std::function<void(int)> on_closed_;
  std::size_t shown_ = 0;  // copied to the rank, and still in the source
  Time shown_at_{};
  bool has_had_input_ = false;
  bool has_failed_ = false;
  bool is_used_up_ = false;
  bool end_is_confirmed_ = false;
};

}  // namespace tidelock::launch
