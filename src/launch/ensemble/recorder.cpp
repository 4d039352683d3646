#include "launch/ensemble/recorder.hpp"

#include <pthread.h>

#include <thread>

#include "protocol/disk/files.hpp"

namespace tidelock::launch {

using protocol::disk::FileError;

Recorder::Recorder(StateFolder& folder) : folder_(folder) {
  std::thread([this] { serve(); }).detach();
}

template <class Change>
void Recorder::add_work(Change change) {
  const std::lock_guard lock(mutex_);
  if (!waiting_) waiting_ = Work{};
  change(*waiting_);
  changed_.notify_all();
}

void Recorder::record_all(const ensemble::History& history) {
  add_work([&](Work& work) {
    work.history = history;
    work.attempts.clear();
  });
}

void Recorder::record(MemberAttempt attempt) {
  add_work([&](Work& work) { work.attempts.push_back(std::move(attempt)); });
}

void Recorder::log(const std::string& lines) {
  add_work([&](Work& work) { work.lines += lines; });
}

void Recorder::confirm() {
  add_work([](Work& work) { work.confirm = true; });
}

void Recorder::look_after(std::vector<MemberAttempt> done) {
  add_work([&](Work& work) { work.to_look_after = std::move(done); });
}

bool Recorder::is_idle(Time patience) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, patience, [this] { return !waiting_ && !is_busy_; });
}

std::vector<MemberAttempt> Recorder::take_failures() {
  const std::lock_guard lock(mutex_);
  return std::exchange(failures_, {});
}

std::string Recorder::trouble() {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

bool Recorder::is_taken_over() {
  const std::lock_guard lock(mutex_);
  return is_taken_over_;
}

void Recorder::write(const std::vector<MemberAttempt>& attempts) {
  folder_.record(attempts);
  const std::lock_guard lock(mutex_);
  for (const MemberAttempt& each : attempts) {
    if (each.attempt.ending > ensemble::Ending::kDone) failures_.push_back(each);
  }
}

void Recorder::carry_out(Work& work) {
  if (work.confirm) folder_.confirm();
  if (work.to_look_after) write(folder_.unlinked(*work.to_look_after));
  if (work.history) write(folder_.lacking(*work.history));
  work.history.reset();
  write(work.attempts);
  work.attempts.clear();
  folder_.log(work.lines);
}

void Recorder::serve() {
  constexpr Time kRetryAfter = 1s;
  pthread_setname_np(pthread_self(), "tidelock-record");
  std::unique_lock lock(mutex_);
  for (Work work; !is_taken_over_; changed_.notify_all()) {
    if (is_busy_) {
      changed_.wait_for(lock, kRetryAfter, [] { return false; });
    } else {
      changed_.wait(lock, [this] { return waiting_.has_value(); });
      work = *std::exchange(waiting_, std::nullopt);
      is_busy_ = true;
    }
    lock.unlock();
    std::optional<FileError> failure;
    try {
      carry_out(work);
    } catch (const FileError& error) {
      failure = error;
    }
    lock.lock();
    is_busy_ = failure.has_value();
    trouble_ = failure ? failure->what() : "";
    is_taken_over_ = failure && failure->code() == FileError::kTakenOver;
  }
}

}  // namespace tidelock::launch
