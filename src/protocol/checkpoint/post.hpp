// How one store reaches the others, and what it knows of their machines.
#pragma once

#include <map>

#include "protocol/checkpoint/host.hpp"
#include "protocol/checkpoint/layout.hpp"

namespace tidelock::protocol::checkpoint {

class Post {
 public:
  Post(StoreId store, const Directory& directory, Host& its_host, const Time& its_now)
      : self(store), layout(directory), host(its_host), now(its_now), disk(its_host.disk()) {
    layout.set_state(self.machine, MachineState::kLive);
  }

  // For what another store knew first. Failure is final and never mistaken, so hearsay will do.
  void hear_failed(StoreId store) { layout.set_state(store.machine, MachineState::kCrashed); }

  bool failed(StoreId store) const { return layout.failed(store); }
  Term term(const Name& name) const { return layout.head(name).term; }
  StoreId registrar(const Name& name) const { return layout.head(name).registrar; }
  // The line of cataloguers is that of the empty name, in which machines that join stay last.
  StoreId cataloguer(std::uint32_t term) const { return layout.in_line({}, term); }
  std::uint32_t cataloguer_term() {
    while (layout.is_vacant_in_line({}, lost_cataloguers_)) ++lost_cataloguers_;
    return lost_cataloguers_;
  }

  // Each repair is in some lists that are searched, at every store that takes part in it.
  bool may_repair_more() const { return repairing.size() < kMostRepairs; }

  Serial next_serial(const Name& name) { return term(name).first_serial() + ++serials_; }

  // Returns the space for `tail_bytes` more.
  template <wire::Plain Note>
  std::byte* send(StoreId to, const Name& name, const Note& note, std::size_t tail_bytes = 0) {
    const Envelope envelope{Note::kTopic, layout.seat_changes(), term(name), name};
    std::byte* place = host.send(to, sizeof envelope + sizeof note + tail_bytes);
    return wire::put(wire::put(place, envelope), note);
  }

  const StoreId self;
  Layout layout;
  Host& host;
  const Time& now;
  Disk* const disk;
  std::set<Name> repairing;  // whose registrars are at this store

 private:
  static constexpr std::size_t kMostRepairs = 64;

  Serial serials_ = 0;
  std::uint32_t lost_cataloguers_ = 0;
};

}  // namespace tidelock::protocol::checkpoint
