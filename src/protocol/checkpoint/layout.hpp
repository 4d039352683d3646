// Where the stores of a job are: one beside each rank. It never changes, so all of a machine share
// it.
#pragma once

#include "base/job.hpp"
#include "protocol/checkpoint/notes.hpp"

namespace tidelock::protocol::checkpoint {

class Layout {
 public:
  explicit Layout(const Job& job);

  MachineId machine_of(Rank store) const { return job_.machine_of[store]; }
  std::size_t stores() const { return by_machine_.size(); }
  std::size_t checkpoint_stores_beside(Rank store) const;
  // Those with stores.
  std::uint32_t machines() const { return static_cast<std::uint32_t>(starts_.size() - 1); }

  // A name's line of registrars has one on each machine. Neighbours in it are far apart in the job.
  Rank registrar(const Name& name, std::uint32_t term) const;
  // Half the job away, so each store is the opposite of one, and racks do not share copies.
  Rank opposite(Rank store) const;
  // Whether one fault may take both. A failure domain is any run of a quarter of the machines, in
  // the order of the hosts.
  bool share_domain(Rank one, Rank other) const;
  // Consecutive `draws` are spread evenly over the stores of the machine that has `store`.
  Rank draw_beside(Rank store, std::uint64_t draw) const;

 private:
  const Job& job_;
  std::vector<Rank> by_machine_;
  std::vector<std::uint32_t> place_;   // of each store, in by_machine_
  std::vector<std::uint32_t> starts_;  // of each machine there, and then the end
  std::uint64_t stride_ = 1;
};

}  // namespace tidelock::protocol::checkpoint
