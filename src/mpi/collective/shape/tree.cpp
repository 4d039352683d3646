// Builds trees from the splits of a team.
#include "mpi/collective/shape/tree.hpp"

#include <algorithm>
#include <numeric>

namespace tidelock::mpi::collective {
namespace {

// Hangs `team` into the tree. `position(member)` numbers a member as the tree does.
template <class Position>
void grow(Tree& tree, const Team& team, int root, int radix, Cut cut, Position position) {
  int top = root;
  for (const Split& split : splits_of(team, radix, cut)) {
    const auto subtree = [&](int part) {
      return Subtree{team.rank(split.start(part)), position(split.start(part)),
                     position(split.start(part + 1))};
    };
    if (top == team.me) {
      tree.children.reserve(tree.children.size() + split.parts - 1);
      for (int part = 0; part < split.parts; ++part) {
        if (part != split.my_part) tree.children.push_back(subtree(part));
      }
    } else if (split.part_of(top) != split.my_part) {
      const Subtree mine = subtree(split.my_part);
      tree.parent = team.rank(top);
      tree.first = mine.first;
      tree.last = mine.last;
      top = split.start(split.my_part);
    }
  }
  std::ranges::sort(tree.children, {}, &Subtree::first);
}

// Over the machine groups [from, to).
Tree tree_over(const MachineGroups& machine_groups, int from, int to, int root, Radix radix) {
  Tree tree{.me = machine_groups.my_rank(),
            .first = machine_groups.first(from),
            .last = machine_groups.first(to)};
  const Team leaders = machine_groups.leaders(root, from, to);
  const Team neighbours = machine_groups.neighbours();
  const int leader = leaders.rank(leaders.me);
  if (leader == machine_groups.my_rank()) {
    grow(tree, leaders, leaders.replaced, radix.between, radix.cut,
         [&](int member) { return machine_groups.first(from + member); });
  }
  if (radix.within == 0) return tree;
  grow(tree, neighbours, leader - neighbours.offset, radix.within, radix.cut,
       [&](int member) { return neighbours.rank(member); });
  return tree;
}

}  // namespace

Tree tree_of(const Team& team, int root, int radix) {
  Tree tree{.me = team.me, .last = team.size};
  grow(tree, team, root, radix, Cut::kEven, [](int member) { return member; });
  return tree;
}

Tree tree_of(const MachineGroups& machine_groups, int root, Radix radix) {
  return tree_over(machine_groups, 0, machine_groups.count(), root, radix);
}

Grove::Grove(const MachineGroups& machine_groups)
    : count_(machine_groups.ranks()),
      mine_(machine_groups.my_rank()),
      tree_{.me = mine_, .first = mine_, .last = mine_ + 1} {
  std::iota(firsts_.begin(), firsts_.end(), 0);
}

Grove::Grove(const MachineGroups& machine_groups, Radix radix) {
  const int most = std::min({kMostTrees, radix.between, machine_groups.count()});
  const Split split = Split::of(0, machine_groups.count(), most, machine_groups.mine(), radix.cut);
  count_ = split.parts;
  mine_ = split.my_part;
  for (int part = 0; part <= count_; ++part)
    firsts_[part] = machine_groups.first(split.start(part));
  tree_ =
      tree_over(machine_groups, split.start(mine_), split.start(mine_ + 1), first(mine_), radix);
}

}  // namespace tidelock::mpi::collective
