#include "launch/watch/console.hpp"

#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "base/format.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

bool same_file(int first, int second) {
  struct stat a {};
  struct stat b {};
  return fstat(first, &a) == 0 && fstat(second, &b) == 0 && a.st_dev == b.st_dev &&
         a.st_ino == b.st_ino;
}

// Other processes may share the descriptor, and a pipe keeps only short writes in one piece.
std::size_t atomic_prefix(std::string_view text) {
  if (text.size() <= PIPE_BUF) return text.size();
  std::size_t end = text.rfind('\n', PIPE_BUF - 1);
  if (end == std::string_view::npos) end = text.find('\n');
  return end == std::string_view::npos ? text.size() : end + 1;
}

}  // namespace

Console::Console(bool label, Spool* spool)
    : label_(label),
      spool_(spool),
      streams_merged_(same_file(STDOUT_FILENO, STDERR_FILENO)),
      writer_([this](int stream, std::string_view text) { write_piece(stream, text); },
              [this] {
                if (const int error = spool_ != nullptr ? spool_.load()->sync() : 0)
                  spool_error_ = error;
              }) {}

void Console::rank_output(Rank rank, int stream, std::string_view text) {
  put(stream, rank, label_ ? formatted("[{}] ", rank) : "", text);
}

void Console::say(std::string_view line) {
  const std::string progress = progress_;
  show_progress("");
  put(STDERR_FILENO, std::nullopt, "tidelock: ", formatted("{}\n", line));
  show_progress(progress);
}

// A line that wrapped could not be erased. In the background, it would erase what the user types.
void Console::show_progress(const std::string& text) {
  winsize size{};
  if (text == progress_ || ioctl(STDERR_FILENO, TIOCGWINSZ, &size) != 0) return;
  if (const pid_t front = tcgetpgrp(STDERR_FILENO); front > 0 && front != getpgrp()) return;
  progress_ = text;
  writer_.put(STDERR_FILENO, formatted("\r\x1b[K{}", text.substr(0, size.ws_col - 1U)));
}

void Console::put(int stream, std::optional<Rank> author, std::string_view label,
                  std::string_view text) {
  std::optional<Rank>& unfinished = unfinished_line_.at(streams_merged_ ? STDOUT_FILENO : stream);
  std::string shown;
  if (unfinished && unfinished != author) {
    shown += '\n';
    unfinished.reset();
  }
  while (!text.empty()) {
    const std::size_t length = std::min(text.find('\n'), text.size() - 1) + 1;
    if (!unfinished) shown += label;
    shown += text.substr(0, length);
    text.remove_prefix(length);
    unfinished = shown.back() == '\n' ? std::nullopt : author;
  }
  writer_.put(stream, std::move(shown));
}

void Console::write_piece(int stream, std::string_view rest) {
  while (!rest.empty()) {
    const std::size_t length = atomic_prefix(rest);
    if (const int error = write_all(stream, rest.substr(0, length))) {
      error_ = error;
      break;
    }
    rest.remove_prefix(length);
  }
  if (rest.empty() || spool_ == nullptr) return;
  if (const int error = spool_.load()->write(rest)) spool_error_ = error;
}

}  // namespace tidelock::launch
