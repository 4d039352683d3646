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
  void hear_term(const Name& name, std::uint32_t heard) {
    for (std::uint32_t next = term(name); next < std::min(heard, layout.machines()); ++next) {
      hear_failed(layout.registrar(name, next));
    }
  }

  bool failed(StoreId store) const { return layout.failed(store); }
  std::uint32_t term(const Name& name) const { return layout.term(name); }
  StoreId registrar(const Name& name) const { return layout.registrar(name, term(name)); }
  // The line of cataloguers is that of the empty name.
  std::uint32_t cataloguer_term() const { return term({}); }
  StoreId cataloguer(std::uint32_t term) const { return layout.registrar({}, term); }

  Serial next_serial(const Name& name) { return Serial{term(name)} << 44 | ++serials_; }

  // Returns the space for `tail_bytes` more.
  template <wire::Plain Note>
  std::byte* send(StoreId to, const Name& name, const Note& note, std::size_t tail_bytes = 0) {
    const Envelope envelope{Note::kTopic, term(name), name};
    std::byte* place = host.send(to, sizeof envelope + sizeof note + tail_bytes);
    return wire::put(wire::put(place, envelope), note);
  }

  const StoreId self;
  Layout layout;
  Host& host;
  const Time& now;
  Disk* const disk;

 private:
  Serial serials_ = 0;
};

}  // namespace tidelock::protocol::checkpoint
