// One rank's place in a tree whose every subtree is a run of consecutive members, whatever the
// root.
#pragma once

#include <vector>

#include "mpi/collective/shape/team.hpp"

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
  int between;  // islands
  int within;
};

// A tree over the whole group that enters each island once. Its members are the ranks.
Tree tree_of(const Islands& islands, int root, Radix radix);

}  // namespace tidelock::mpi::collective
