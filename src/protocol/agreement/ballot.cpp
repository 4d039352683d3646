// Merging ballots, and their form in a message.
#include "protocol/agreement/ballot.hpp"

#include <algorithm>
#include <cstring>
#include <functional>
#include <iterator>

namespace tidelock::protocol {
namespace {

struct Head {
  std::uint64_t flags;
  ContextId context;
  std::uint32_t failed;
  std::uint32_t acknowledged;
  std::uint32_t entries;
  std::uint32_t parts;
  std::uint32_t name;
  std::uint32_t closed;
  std::uint32_t has_acknowledged;
  std::uint32_t divides;
};
static_assert(sizeof(Head) == 48 && sizeof(Ballot::Entry) == 12);

template <class T, class Key = std::identity>
void unite(std::vector<T>& into, const std::vector<T>& other, Key key = {}) {
  if (other.empty()) return;
  std::vector<T> both;
  both.reserve(into.size() + other.size());
  std::ranges::set_union(into, other, std::back_inserter(both), {}, key, key);
  into = std::move(both);
}

template <class T>
void append(std::vector<std::byte>& out, const T* items, std::size_t count) {
  const auto bytes = std::as_bytes(std::span(items, count));
  out.insert(out.end(), bytes.begin(), bytes.end());
}

template <class T>
std::vector<T> take(Bytes& bytes, std::size_t count) {
  std::vector<T> items(count);
  std::ranges::copy(bytes.first(count * sizeof(T)), reinterpret_cast<std::byte*>(items.data()));
  bytes = bytes.subspan(count * sizeof(T));
  return items;
}

}  // namespace

void Ballot::merge(const Ballot& other) {
  flags &= other.flags;
  divides = divides || other.divides;
  add_failed(other.failed);
  unite(closed, other.closed);
  unite(entries, other.entries, &Entry::member);
  name = std::max(name, other.name);
  if (!acknowledged) {
    acknowledged = other.acknowledged;
  } else if (other.acknowledged) {
    std::erase_if(*acknowledged, [&](Member member) {
      return !std::ranges::binary_search(*other.acknowledged, member);
    });
  }
}

void Ballot::add_failed(const std::vector<Member>& sorted) { unite(failed, sorted); }

void Ballot::append_to(std::vector<std::byte>& out) const {
  const Head head{flags,
                  context,
                  static_cast<std::uint32_t>(failed.size()),
                  static_cast<std::uint32_t>(acknowledged ? acknowledged->size() : 0),
                  static_cast<std::uint32_t>(entries.size()),
                  static_cast<std::uint32_t>(parts.size()),
                  static_cast<std::uint32_t>(name.size()),
                  static_cast<std::uint32_t>(closed.size()),
                  acknowledged.has_value(),
                  divides};
  append(out, &head, 1);
  append(out, failed.data(), failed.size());
  if (acknowledged) append(out, acknowledged->data(), acknowledged->size());
  append(out, entries.data(), entries.size());
  append(out, parts.data(), parts.size());
  append(out, closed.data(), closed.size());
  append(out, name.data(), name.size());
}

Ballot Ballot::parse(Bytes bytes) {
  Head head;
  std::memcpy(&head, bytes.data(), sizeof head);
  bytes = bytes.subspan(sizeof head);
  Ballot ballot{.flags = head.flags, .context = head.context, .divides = head.divides != 0};
  ballot.failed = take<Member>(bytes, head.failed);
  if (head.has_acknowledged) ballot.acknowledged = take<Member>(bytes, head.acknowledged);
  ballot.entries = take<Entry>(bytes, head.entries);
  ballot.parts = take<std::uint32_t>(bytes, head.parts);
  ballot.closed = take<Member>(bytes, head.closed);
  ballot.name.assign(reinterpret_cast<const char*>(bytes.data()), head.name);
  return ballot;
}

}  // namespace tidelock::protocol
