#include "launch/machine/attempt_thread.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "launch/machine/command_paths.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kLongestWholeLine = 1 << 20;
constexpr std::size_t kPipeful = 65536;

// Returns false if another's lock is in the way. A file system that has no locks must append
// atomically.
bool set_lock(const Fd& file, int command, short type, off_t start = 0, off_t length = 0) {
  struct flock range {
    .l_type = type, .l_start = start, .l_len = length
  };
  return fcntl(file.get(), command, &range) == 0 || (errno != EAGAIN && errno != EACCES);
}

void keep_end(std::string& text) {
  text.erase(0, text.size() - std::min(text.size(), kLongestWholeLine));
}

bool is_removed(const Fd& file) {
  struct stat facts {};
  return fstat(file.get(), &facts) != 0 || facts.st_nlink == 0;
}

}  // namespace

std::shared_ptr<AttemptThread> AttemptThread::start(std::shared_ptr<AttemptFolder> folder,
                                                    bool is_shared) {
  auto thread = std::make_shared<AttemptThread>(std::move(folder), is_shared);
  std::thread([thread] {
    prctl(PR_SET_NAME, "tidelock-output");
    while (!thread->has_ended_) {
      if (!thread->tasks_.run()) thread->turn(1h);
    }
  }).detach();
  return thread;
}

AttemptThread::AttemptThread(std::shared_ptr<AttemptFolder> folder, bool is_shared)
    : folder_(std::move(folder)), is_shared_(is_shared), files_{File{"stdout"}, File{"stderr"}} {
  tasks_.watch(poller_, [] {});
  new_pipes_.watch(poller_, [this] { new_pipes_.run(); });
}

Fd AttemptThread::open_pipe(int stream, Writer writer) {
  Pipe pipe = make_pipe();
  set_nonblocking(pipe.read.get());
  const auto source = std::make_shared<Source>(Source{std::move(pipe.read), stream, writer});
  new_pipes_.post([this, source] { watch(std::move(*source)); });
  return std::move(pipe.write);
}

Fd AttemptThread::open_lifeline() {
  Pipe pipe = make_pipe();
  new_pipes_.post([this, end = std::make_shared<Fd>(std::move(pipe.write))] {
    const auto place = lifelines_.insert(lifelines_.end(), std::move(*end));
    poller_.watch(place->get(), EPOLLERR, [this, place](std::uint32_t) {
      poller_.forget(place->get());
      lifelines_.erase(place);
    });
  });
  return std::move(pipe.read);
}

void AttemptThread::watch(Source source) {
  is_preparing_ = source.writer == Writer::kPrepare;
  is_checking_ = source.writer == Writer::kCheck;
  const auto place = sources_.insert(sources_.end(), std::move(source));
  poller_.watch(place->pipe.get(), EPOLLIN, [this, place](std::uint32_t) {
    if (read_some(*place) != 0) return;
    pass_on(*place, place->text.size());
    poller_.forget(place->pipe.get());
    sources_.erase(place);
  });
}

ssize_t AttemptThread::read_some(Source& source) {
  std::array<char, kPipeful> buffer;
  const ssize_t count = read(source.pipe.get(), buffer.data(), buffer.size());
  if (count <= 0) return count;
  source.text.append(buffer.data(), count);
  if (source.writer != Writer::kRank && command_output_.size() < kMostCommandOutput)
    command_output_.append(buffer.data(), count);
  if (source.writer == Writer::kCheck) {
    keep_end(source.text);
    return count;
  }
  const std::size_t whole = source.text.rfind('\n') + 1;
  pass_on(source, source.text.size() - whole > kLongestWholeLine ? source.text.size() : whole);
  return count;
}

void AttemptThread::pass_on(Source& source, std::size_t length) {
  file_of(source.stream).unwritten.append(source.text, 0, length);
  source.text.erase(0, length);
}

void AttemptThread::turn(Time longest_wait) {
  if (poller_.wait(longest_wait)) poller_.dispatch();
  for (File& file : files_) write(file);
}

bool AttemptThread::has_rank_pipes() const {
  return std::ranges::count(sources_, Writer::kRank, &Source::writer) > 0;
}

void AttemptThread::note_error(const File& file, int error) {
  if (error != 0 && !trouble_) trouble_.emplace(folder_->setup().folder + "/" + file.name, error);
}

void AttemptThread::open(File& file, int flags) try {
  file.fd = folder_->open(file.name, O_WRONLY | O_CREAT | O_APPEND | flags);
} catch (const protocol::disk::FileError& error) {
  // A check may remove or close the folder, and so leave its own output no place.
  const bool is_gone = error.code() == ENOENT || error.code() == ESTALE;
  if (is_checking_ && (is_gone || error.code() == EACCES)) return;
  if (!is_preparing_ || !is_gone) note_error(file, error.code());
}

void AttemptThread::start_afresh() {
  new_pipes_.run();
  is_preparing_ = false;
  folder_->close();
  if (folder_->unlink_from_earlier(file_of(STDOUT_FILENO).name))
    folder_->unlink_from_earlier(file_of(STDERR_FILENO).name);
  open(file_of(STDOUT_FILENO), O_TRUNC);
  open(file_of(STDERR_FILENO));
}

void AttemptThread::write(File& file) {
  if (file.unwritten.empty()) return;
  if (is_preparing_ && is_removed(file.fd)) file.fd.reset();
  if (!file.fd) open(file);
  if ((is_preparing_ || is_checking_) && !file.fd) return keep_end(file.unwritten);
  const std::string text = std::exchange(file.unwritten, {});
  note_error(file, is_shared_ ? append_in_turn(file.fd, text) : write_all(file.fd.get(), text));
}

// Whoever may read the output can lock it, so the turn is a lock on a file that no other user can
// open. NFS appends at the end that a client last saw. A lock on the output brings that up to date,
// and its release sends what was written, so without one both are done by hand.
int AttemptThread::append_in_turn(const Fd& file, std::string_view text) {
  const AttemptSetup& setup = folder_->setup();
  if (!turns_) turns_ = Fd(::open(setup.turns_file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  set_lock(turns_, F_OFD_SETLKW, F_WRLCK, setup.turns_byte, 1);
  const bool is_locked = set_lock(file, F_OFD_SETLK, F_WRLCK);
  struct statx fresh {};
  if (!is_locked) statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &fresh);
  int error = write_all(file.get(), text);
  if (!is_locked && error == 0 && fdatasync(file.get()) != 0) error = errno;
  set_lock(file, F_OFD_SETLK, F_UNLCK);
  set_lock(turns_, F_OFD_SETLK, F_UNLCK, setup.turns_byte, 1);
  return error;
}

void AttemptThread::flush() {
  new_pipes_.run();
  for (Source& source : sources_) {
    read_some(source);
    pass_on(source, source.text.size());
  }
  for (File& file : files_) {
    write(file);
    if (file.fd && close(file.fd.release()) < 0) note_error(file, errno);
  }
  if (trouble_) throw protocol::disk::FileError(*trouble_);
}

}  // namespace tidelock::launch
