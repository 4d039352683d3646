#include "mpi/port/canvass.hpp"

#include <algorithm>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

auto& under_way = *new std::map<std::uint64_t, Canvass*>;
std::uint64_t begun = 0;

template <wire::Plain Body>
void send(Rank to, const Body& body, std::string_view text) {
  std::byte* place = begin_record(wire::header_for<Body>(channel.rank, to, text.size()));
  std::ranges::copy(std::as_bytes(std::span(text)), wire::put(place, body));
  end_record();
  hurry();
}

}  // namespace

Canvass::Canvass(Topic topic) : question_{++begun, topic} { under_way[question_.number] = this; }

Canvass::~Canvass() { under_way.erase(question_.number); }

const Canvass::Answer* Canvass::ask(Rank rank) {
  const auto [place, is_new] = answers_.try_emplace(rank);
  if (is_new) send(rank, question_, {});
  const std::optional<Answer>& answer = place->second;
  return answer ? &*answer : nullptr;
}

void Canvass::hear(const wire::Record& answer) {
  Bytes rest = answer.body;
  const auto head = wire::take<wire::CanvassAnswer>(rest).value_or(wire::CanvassAnswer{});
  const auto found = under_way.find(head.number);
  if (found == under_way.end()) return;
  found->second->answers_[answer.header.source] = {
      head.value, {reinterpret_cast<const char*>(rest.data()), rest.size()}};
}

void Canvass::answer(Rank asker, std::uint64_t number, const Answer& answer) {
  send(asker, wire::CanvassAnswer{number, answer.value}, answer.text);
}

std::vector<Contact> contacts() {
  std::vector<Contact> all;
  std::map<MachineId, std::size_t> places;
  for_each_in_family([&](Rank rank) {
    const auto [place, is_new] = places.try_emplace(machine_of(rank), all.size());
    if (is_new) all.push_back({rank, false});
    all[place->second].has_survivor |= !failed(rank);
  });
  return all;
}

}  // namespace tidelock::mpi::port
