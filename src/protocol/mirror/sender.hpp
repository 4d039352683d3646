// One machine's stream of requests to one mirrored window, for all its ranks. After a takeover it
// sends again what was not yet committed, and skips the answers that it has had. So its ranks see
// only a delay.
//
// Every holder keeps a request until it is committed, and the answer until it is heard. So a
// machine has only its share of those bytes under way, and the rest of its requests wait here.
// It starts with an equal share among the job's machines. While it needs more it is *busy*, and the
// host gives it a share among the busy ones.
#pragma once

#include <list>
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
    wire::put(append(wire::header_for<Body>(user, target())), body);
  }
  void receive(Bytes body);
  void flush(std::size_t machines);  // in the job
  // Returns whether a flush is due.
  bool tick();

  Rank target() const;

  std::set<Rank> users;  // that have opened the window, and not ended

 private:
  // Some requests in a row. Their load is their bytes, and those that they fetch.
  struct Waiting {
    Buffer records;
    std::size_t load = 0;
  };
  struct UnderWay {
    Position end = 0;
    std::size_t load = 0;
  };

  // Space for the record's body.
  std::byte* append(const wire::Header& header, std::size_t fetched = 0);

  Host& host_;
  Post& post_;
  const Id id_;
  MachineId to_ = 0;
  Reign reign_ = 0;

  std::list<Waiting> waiting_;
  Stream requests_;  // that are under way
  std::list<UnderWay> under_way_;
  std::size_t load_ = 0;  // of those
  bool is_busy_ = false;
  std::size_t busy_share_ = 0;
  Position sent_ = 0;
  Position heard_ = 0;
  Position told_heard_ = 0;
  Time stamp_ = kLongAgo;
  bool owes_note_ = false;
};

}  // namespace tidelock::protocol::mirror
