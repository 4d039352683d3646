// What members put into an agreement, and what they all get out of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::protocol {

using Member = std::uint32_t;  // index among those who agree: for a communicator, the rank in it

// Merging is commutative and idempotent, so a vote may be counted twice or by two paths.
struct Ballot {
  struct Entry {
    Member member;
    std::int32_t first;
    std::int32_t second;
  };
  using Parts = std::vector<std::uint32_t>;  // see parts.hpp

  std::uint64_t flags = ~std::uint64_t{0};  // merged by AND
  std::vector<Member> failed;               // sorted; merged by union
  // Sorted; merged by intersection. Unset stands for everybody.
  std::optional<std::vector<Member>> acknowledged;
  std::vector<Entry> entries;  // at most one for each member, sorted; merged by union
  std::string name;            // merged by taking the last in order
  // In a decision: the first of as many unused contexts as there are members.
  ContextId context = 0;
  // Merged by OR. The decision then has parts in place of entries. They alone differ between
  // members: each is sent those of its subtree, and may lack even its own if a member has failed.
  bool divides = false;
  Parts parts;
  // Members that have closed the series, and vote only so that it can end. Sorted; merged by union.
  // A decision lists none if every survivor has.
  std::vector<Member> closed;

  void merge(const Ballot& other);
  void add_failed(const std::vector<Member>& sorted);

  void append_to(std::vector<std::byte>& out) const;
  static Ballot parse(Bytes bytes);
};

}  // namespace tidelock::protocol
