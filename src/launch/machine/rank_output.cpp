#include "launch/machine/rank_output.hpp"

#include <fcntl.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstring>
#include <filesystem>

#include "base/descriptor_passing.hpp"
#include "base/format.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

Fd open_rank_file(std::string path, Rank rank, const std::string& host) {
  boost::replace_all(path, "%r", std::to_string(rank));
  boost::replace_all(path, "%h", host);
  std::error_code ignored;  // open() gives the better message
  std::filesystem::create_directories(std::filesystem::path(path).parent_path(), ignored);
  Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  if (!file) throw UserError(formatted("cannot write {}: {}", path, std::strerror(errno)), 1);
  return file;
}

std::array<iovec, 2> parts_of(RankPipe& pipe) {
  return {{{&pipe.rank, sizeof pipe.rank}, {&pipe.stream, sizeof pipe.stream}}};
}

}  // namespace

void open_output(RankSpec& spec, const OutputOptions& options, const std::string& host,
                 const std::function<void(RankPipe)>& take) {
  const auto open_stream = [&](int stream, const std::string& pattern) {
    if (!pattern.empty()) return open_rank_file(pattern, spec.rank, host);
    Pipe pipe = make_pipe();
    set_nonblocking(pipe.read.get());
    take({spec.rank, stream, std::move(pipe.read)});
    return std::move(pipe.write);
  };
  spec.output = open_stream(STDOUT_FILENO, options.stdout_pattern);
  spec.errors = open_stream(STDERR_FILENO, options.stderr_pattern);
}

std::pair<Fd, Fd> sockets_for_pipes() {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  std::pair sockets{Fd(ends[0]), Fd(ends[1])};
  set_nonblocking(ends[0]);
  return sockets;
}

void send_pipe(const Fd& socket, RankPipe given) {
  std::array<iovec, 2> parts = parts_of(given);
  const std::array fds{given.pipe.get()};
  checked(TEMP_FAILURE_RETRY(send_descriptors(socket.get(), parts, fds)), "sendmsg");
}

std::optional<RankPipe> receive_pipe(const Fd& socket) {
  RankPipe taken;
  std::array<iovec, 2> parts = parts_of(taken);
  std::vector<Fd> fds = receive_descriptors(socket.get(), parts, 1);
  if (fds.empty()) return std::nullopt;
  taken.pipe = std::move(fds[0]);
  return taken;
}

}  // namespace tidelock::launch
