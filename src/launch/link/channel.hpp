// Messages over a stream socket, without ever blocking. Each is an object with a "type".
#pragma once

#include <optional>

#include "engine/poller.hpp"
#include "launch/link/cipher.hpp"
#include "launch/link/json.hpp"

namespace tidelock::launch {

class Channel {
 public:
  // A handler may close the channel, but not destroy it.
  struct Handlers {
    std::function<void(const std::string& type, const Json& message)> message;
    // The other side has gone or misbehaved. `error` is an errno, or 0 if it hung up.
    std::function<void(const std::string& why, int error)> lost;
  };

  // A socket that leaves this host needs a cipher.
  Channel(engine::Poller& poller, Fd socket, Handlers handlers,
          std::optional<Cipher> cipher = std::nullopt);
  ~Channel() { close(); }
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  void send(std::string_view type, Json message = Json::object());
  // Handles all that has arrived, without waiting for the poller.
  void drain();
  void close();

  bool is_open() const { return static_cast<bool>(socket_); }
  // The other side has shown that it has the key.
  bool trusted() const { return trusted_; }
  // The other side's kernel acknowledges what is sent, whatever its process does.
  bool host_answers() const;
  // The other side's host has taken the call and its process has not, as when that is stopped.
  bool is_on_hold() const { return !trusted_ && host_answers(); }
  bool is_connecting() const;
  // The other side's kernel has yet to acknowledge something.
  bool is_sending() const;
  std::size_t unsent_bytes() const { return output_.size(); }

 private:
  void enqueue(std::string_view payload);
  void flush();
  bool receive();
  void parse();
  void greet(std::string_view greeting);
  void fail(const std::string& why, int error);

  engine::Poller& poller_;
  Fd socket_;
  Handlers handlers_;
  std::optional<Cipher> cipher_;
  bool trusted_;
  bool awaiting_room_ = false;
  int send_error_ = 0;
  std::string input_;
  std::string output_;
  Strings held_;  // until the greetings are over
};

}  // namespace tidelock::launch
