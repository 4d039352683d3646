// A part is its number of words, and then those words. Each is a member, or says how many more
// members follow at the distance between the last two. So an evenly spaced part takes four words.
#include "protocol/agreement/parts.hpp"

#include <algorithm>
#include <span>
#include <tuple>

namespace tidelock::protocol {
namespace {

using Words = std::span<const std::uint32_t>;
constexpr std::uint32_t kRepeat = 1U << 31;

void append_part(Ballot::Parts& parts, std::span<const Ballot::Entry> part) {
  const std::size_t head = parts.size();
  parts.push_back(0);
  const auto step_to = [&](std::size_t i) { return part[i].member - part[i - 1].member; };
  for (std::size_t i = 0; i < part.size(); ++i) {
    if (i < 2 || step_to(i) != step_to(i - 1)) {
      parts.push_back(part[i].member);
    } else if (parts.back() < kRepeat) {
      parts.push_back(kRepeat + 1);
    } else {
      ++parts.back();
    }
  }
  parts[head] = static_cast<std::uint32_t>(parts.size() - head - 1);
}

Words take_part(Words& rest) {
  const Words part = rest.first(1 + rest.front());
  rest = rest.subspan(part.size());
  return part;
}

// Calls `stops_at` with the members in order, until it returns true.
template <class Predicate>
bool find_member(Words part, Predicate stops_at) {
  Member member = 0;
  Member step = 0;
  for (const std::uint32_t word : part.subspan(1)) {
    if (word < kRepeat) step = word - member;
    for (std::uint32_t left = word < kRepeat ? 1 : word - kRepeat; left > 0; --left) {
      member += step;
      if (stops_at(member)) return true;
    }
  }
  return false;
}

}  // namespace

Ballot::Parts divide(std::vector<Ballot::Entry> entries) {
  std::ranges::sort(entries, {}, [](const Ballot::Entry& entry) {
    return std::tuple(entry.first, entry.second, entry.member);
  });
  Ballot::Parts parts;
  for (auto next = entries.begin(); next != entries.end();) {
    const auto end =
        std::ranges::upper_bound(next, entries.end(), next->first, {}, &Ballot::Entry::first);
    append_part(parts, {next, end});
    next = end;
  }
  return parts;
}

Ballot::Parts parts_touching(const Ballot::Parts& parts, Member first, Member end) {
  Ballot::Parts chosen;
  for (Words rest = parts; !rest.empty();) {
    const Words part = take_part(rest);
    if (find_member(part, [&](Member member) { return member >= first && member < end; })) {
      chosen.insert(chosen.end(), part.begin(), part.end());
    }
  }
  return chosen;
}

std::vector<Member> part_with(const Ballot::Parts& parts, Member member) {
  const Ballot::Parts part = parts_touching(parts, member, member + 1);
  std::vector<Member> members;
  if (part.empty()) return members;
  find_member(part, [&](Member each) {
    members.push_back(each);
    return false;
  });
  return members;
}

}  // namespace tidelock::protocol
