#include "launch/link/channel.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

namespace tidelock::launch {
namespace {

using Length = std::uint32_t;  // in network order, before each frame
constexpr Length kMaxFrameBytes = 64 << 20;
// The first frame is empty and only proves the key, so a stranger can make us hold next to nothing.
constexpr Length kMaxProofBytes = 16;

// All zero for any other socket.
tcp_info tcp_info_of(const Fd& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

}  // namespace

Channel::Channel(engine::Poller& poller, Fd socket, Handlers handlers, std::optional<Cipher> cipher)
    : poller_(poller),
      socket_(std::move(socket)),
      handlers_(std::move(handlers)),
      cipher_(std::move(cipher)),
      trusted_(!cipher_) {
  poller_.watch(socket_.get(), EPOLLIN, [this](std::uint32_t events) {
    if ((events & EPOLLOUT) != 0) flush();
    if ((events & ~EPOLLOUT) != 0) receive();
  });
  if (!cipher_) return;
  const int yes = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  output_ = cipher_->greeting();
  held_.emplace_back();
  flush();
}

void Channel::send(std::string_view type, Json message) {
  if (!is_open()) return;
  message["type"] = type;
  if (cipher_ && !cipher_->ready()) {
    held_.push_back(pack(message));
    return;
  }
  enqueue(pack(message));
  if (!awaiting_room_) flush();
}

void Channel::drain() {
  while (is_open() && receive()) {
  }
}

void Channel::close() {
  if (!is_open()) return;
  poller_.forget(socket_.get());
  socket_.reset();
  output_.clear();
}

bool Channel::host_answers() const {
  const tcp_info info = tcp_info_of(socket_);
  return info.tcpi_state == TCP_ESTABLISHED && info.tcpi_retransmits < 3;
}

bool Channel::is_connecting() const { return tcp_info_of(socket_).tcpi_state == TCP_SYN_SENT; }

bool Channel::is_sending() const { return tcp_info_of(socket_).tcpi_unacked > 0; }

void Channel::enqueue(std::string_view payload) {
  std::string sealed;
  if (cipher_) payload = sealed = cipher_->seal(payload);
  const Length length = htonl(payload.size());
  output_.append(reinterpret_cast<const char*>(&length), sizeof length).append(payload);
}

// A failure is reported from receive(), after the messages that arrived before it.
void Channel::flush() {
  const ssize_t sent =
      ::send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (sent >= 0) {
    output_.erase(0, sent);
  } else if (errno != EAGAIN) {
    if (send_error_ == 0) send_error_ = errno;
    output_.clear();
  }
  if (awaiting_room_ == output_.empty()) {
    awaiting_room_ = !output_.empty();
    poller_.change(socket_.get(), awaiting_room_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

bool Channel::receive() {
  std::array<char, 65536> buffer;
  const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (count <= 0) {
    const int error = count < 0 ? errno : send_error_;
    if (error != EAGAIN) fail(error != 0 ? std::strerror(error) : "it hung up", error);
    return false;
  }
  input_.append(buffer.data(), count);
  try {
    parse();
  } catch (const std::exception& error) {
    if (!is_open()) throw;
    fail(error.what(), dynamic_cast<const WrongKey*>(&error) != nullptr ? EKEYREJECTED : EPROTO);
  }
  return true;
}

void Channel::parse() {
  std::string_view rest = input_;
  if (cipher_ && !cipher_->ready()) {
    if (rest.size() < Cipher::kGreetingBytes) return;
    greet(rest.substr(0, Cipher::kGreetingBytes));
    rest.remove_prefix(Cipher::kGreetingBytes);
  }
  while (is_open() && rest.size() >= sizeof(Length)) {
    Length length = 0;
    std::memcpy(&length, rest.data(), sizeof length);
    length = ntohl(length);
    if (length > (trusted_ ? kMaxFrameBytes : kMaxProofBytes)) {
      throw std::runtime_error("it sent an oversized message");
    }
    if (rest.size() < sizeof length + length) break;
    const std::string_view frame = rest.substr(sizeof length, length);
    rest.remove_prefix(sizeof length + length);
    const std::string payload = cipher_ ? cipher_->open(frame) : std::string(frame);
    if (!std::exchange(trusted_, true)) continue;
    const Json message = unpack(payload);
    handlers_.message(message.at("type"), message);
  }
  input_.erase(0, input_.size() - rest.size());
}

void Channel::greet(std::string_view greeting) {
  cipher_->accept_greeting(greeting);
  for (const std::string& payload : std::exchange(held_, {})) enqueue(payload);
  flush();
}

void Channel::fail(const std::string& why, int error) {
  close();
  std::string().swap(input_);  // the launcher keeps the channel of every agent that has gone
  std::string().swap(output_);
  if (handlers_.lost) handlers_.lost(why, error);
}

}  // namespace tidelock::launch
