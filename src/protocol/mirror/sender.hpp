// One machine's stream of requests to one mirrored window, for all its ranks. After a takeover it
// sends again what was not yet committed, and skips the answers that it has had. So its ranks see
// only a delay.
#pragma once

#include <set>

#include "protocol/mirror/host.hpp"
#include "protocol/mirror/stream.hpp"

namespace tidelock::protocol::mirror {

class Sender {
 public:
  Sender(Host& host, Post& post, Id id) : host_(host), post_(post), id_(id) {}

  void follow(MachineId windows_host, Reign reign);
  // Returns false if no rank may send it.
  bool take(const wire::Record& from_rank);
  template <wire::Plain Body>
  void say_of(Rank user, const Body& body) {
    wire::put(requests_.append(wire::header_for<Body>(user, target())), body);
  }
  void receive(Bytes body);
  void flush();
  // Returns whether a flush is due.
  bool tick();

  Rank target() const;

  std::set<Rank> users;  // that have opened the window, and not ended

 private:
  Host& host_;
  Post& post_;
  const Id id_;
  MachineId to_ = 0;
  Reign reign_ = 0;

  Stream requests_;
  Position sent_ = 0;
  Position heard_ = 0;
  Position told_heard_ = 0;
  Time stamp_ = kLongAgo;
  bool owes_note_ = false;
};

}  // namespace tidelock::protocol::mirror
