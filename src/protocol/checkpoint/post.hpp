// One store's view of the others: which of their machines are left, and how to reach them.
#pragma once

#include <map>
#include <set>

#include "protocol/checkpoint/host.hpp"
#include "protocol/checkpoint/layout.hpp"

namespace tidelock::protocol::checkpoint {

class Post {
 public:
  Post(Rank store, const Layout& its_layout, Host& its_host, const Time& its_now)
      : self(store), layout(its_layout), host(its_host), now(its_now), disk(its_host.disk()) {}

  void machine_changed(MachineId machine, MachineState state);
  // For what another store knew first. Failure is final and never mistaken, so hearsay will do.
  void hear_failed(Rank store) {
    machine_changed(layout.machine_of(store), MachineState::kCrashed);
  }
  void hear_term(const Name& name, std::uint32_t term);
  // Whether a machine has failed since news was last taken.
  bool has_news() const { return news_; }
  bool take_news() { return std::exchange(news_, false); }

  bool failed(Rank store) const { return is_final(state_of(store)); }
  std::set<MachineId> failed_machines() const;
  std::uint32_t term(const Name& name) const;
  Rank registrar(const Name& name) const { return layout.registrar(name, term(name)); }
  // The next in line after the registrar, as far as it takes to span two failure domains.
  std::vector<Rank> successors(const Name& name) const;
  // The line of cataloguers is that of the empty name.
  std::uint32_t cataloguer_term() const { return term({}); }
  Rank cataloguer(std::uint32_t term) const { return layout.registrar({}, term); }
  // A store for a second copy, if there is another machine: the opposite one, or else a drawn one.
  // It shares no failure domain with `first`, unless every machine that is left does.
  std::optional<Rank> partner(const Name& name, Rank first, std::uint64_t draw) const;
  std::optional<Rank> draw_partner(const Name& name, Rank first, std::uint64_t draw) const;

  Serial next_serial(const Name& name) { return Serial{term(name)} << 44 | ++serials_; }

  // Returns the space for `tail_bytes` more.
  template <wire::Plain Note>
  std::byte* send(Rank to, const Name& name, const Note& note, std::size_t tail_bytes = 0) {
    const Envelope envelope{Note::kTopic, term(name), name};
    std::byte* place = host.send(wire::header_for<Envelope>(self, to, sizeof note + tail_bytes));
    return wire::put(wire::put(place, envelope), note);
  }

  const Rank self;
  const Layout& layout;
  Host& host;
  const Time& now;
  Disk* const disk;

 private:
  MachineState state_of(Rank store) const;
  int fitness_as_partner(Rank first, Rank store) const;

  std::map<MachineId, MachineState> not_live_;
  bool news_ = false;
  Serial serials_ = 0;
};

}  // namespace tidelock::protocol::checkpoint
