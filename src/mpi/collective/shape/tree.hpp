// One rank's place in a tree whose every subtree is a run of consecutive members, whatever the
// root.
#pragma once

#include <array>
#include <vector>

#include "mpi/collective/shape/split.hpp"

namespace tidelock::mpi::collective {

// The members [first, last), and the rank at their top.
struct Subtree {
  int rank;
  int first;
  int last;
};

struct Tree {
  static constexpr int kNoParent = -1;

  int parent = kNoParent;  // a rank
  int me = 0;              // a member, as are `first` and `last`
  int first = 0;           // my subtree
  int last = 0;
  std::vector<Subtree> children;  // in order of members

  bool is_root() const { return parent == kNoParent; }
};

// `root` is a member.
Tree tree_of(const Team& team, int root, int radix);

struct Radix {
  int between;  // machine groups
  int within;   // 0 for a tree of the machine groups' leaders alone
  Cut cut = Cut::kEven;
};

// A tree over the whole group that enters each machine group once. Its members are the ranks.
Tree tree_of(const MachineGroups& machine_groups, int root, Radix radix);

// A few such trees side by side, whose roots trade with each other. What everybody needs from
// everybody then takes about two packets for each machine, and one hop fewer than with one tree.
class Grove {
 public:
  Grove(const MachineGroups& machine_groups, Radix radix);
  // Each rank is a tree of its own, so the group has at most kMostTrees.
  explicit Grove(const MachineGroups& machine_groups);

  const Tree& tree() const { return tree_; }
  Team roots() const { return {count_, mine_, firsts_.data()}; }
  // The first rank of a tree, which is its root. first(roots().size) is the size of the group.
  int first(int tree) const { return firsts_[tree]; }

  static constexpr int kMostTrees = 4;

 private:
  int count_ = 0;
  int mine_ = 0;
  std::array<int, kMostTrees + 1> firsts_{};
  Tree tree_;
};

}  // namespace tidelock::mpi::collective
