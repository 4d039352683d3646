// Writes an ensemble's results into its folder, on a thread of its own, and tries again while that
// fails. The thread is never joined, since a file system can hold it for good. So this is never
// destroyed either.
#pragma once

#include <condition_variable>
#include <mutex>

#include "launch/ensemble/state_folder.hpp"

namespace tidelock::launch {

class Recorder {
 public:
  explicit Recorder(StateFolder& folder);
  ~Recorder() = delete;

  // None of these waits for the file system.
  void record_all(const ensemble::History& history);
  void record(MemberAttempt attempt);
  void log(const std::string& lines);
  // Finds out whether the run still has the folder, and shows a second command that it lives.
  void confirm();
  // Syncs the folder, which shows whether it answers. Then records those that lack their link.
  void look_after(std::vector<MemberAttempt> done);

  // Whether all is written, after waiting up to `patience` for that.
  bool is_idle(Time patience = {});
  // The attempts whose ends it has recorded since the last call, but for those that succeeded.
  std::vector<MemberAttempt> take_failures();
  std::string trouble();
  bool is_taken_over();

 private:
  struct Work {
    std::optional<ensemble::History> history;
    std::vector<MemberAttempt> attempts;
    std::string lines;
    bool confirm = false;
    std::optional<std::vector<MemberAttempt>> to_look_after;
  };

  template <class Change>
  void add_work(Change change);
  void serve();
  // Takes out of `work` what it has done, also if it throws.
  void carry_out(Work& work);
  void write(const std::vector<MemberAttempt>& attempts);

  StateFolder& folder_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Work> waiting_;
  bool is_busy_ = false;
  std::vector<MemberAttempt> failures_;
  std::string trouble_;
  bool is_taken_over_ = false;
};

}  // namespace tidelock::launch
