#include "launch/watch/event_log.hpp"

#include <fcntl.h>

#include <cstring>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kPatience = 3s;

}  // namespace

Fd open_events_file(const std::string& path, int flags) {
  if (path.empty()) return {};
  Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | flags, 0666));
  if (!file) throw UserError(formatted("cannot write {}: {}", path, std::strerror(errno)));
  return file;
}

void EventLog::Sink::write(int fd, std::string_view text) {
  if (const int failure = write_all(fd, text)) error = failure;
}

EventLog::EventLog(Fd file, std::string path, Console& console)
    : path_(std::move(path)), console_(console) {
  sink_->file = std::move(file);
}

EventLog::~EventLog() {
  const Time deadline = read_clock() + kPatience;
  while (!sink_->writer.idle() && read_clock() < deadline) std::this_thread::sleep_for(1ms);
  check();
  if (sink_->writer.idle()) return;
  complain("it is stuck");
  std::ignore = sink_.release();  // its thread cannot be joined, and the process is about to exit
}

void EventLog::append(std::string line) {
  if (!sink_->writer.has_room()) return complain("it is stuck");
  sink_->writer.put(sink_->file.get(), std::move(line));
}

void EventLog::check() {
  if (sink_->error != 0) complain(std::strerror(sink_->error));
}

void EventLog::complain(std::string_view why) {
  if (std::exchange(complained_, true)) return;
  console_.say(formatted("some events are missing from {}: {}", path_, why));
}

}  // namespace tidelock::launch
