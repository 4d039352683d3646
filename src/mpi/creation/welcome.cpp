#include "mpi/creation/welcome.hpp"

#include <csignal>
#include <map>
#include <set>

#include "mpi/message/ballot_frames.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/new_ranks.hpp"
#include "mpi/port/waiting.hpp"

namespace tidelock::mpi::welcome {
namespace {

using protocol::Ballot;

enum class Step : std::uint64_t { kWelcome, kAnswer, kQuestion, kAdmission };

// A welcome is followed by a ballot.
struct Frame {
  Frame() = default;
  explicit Frame(Step its_step, std::uint64_t its_token = 0) : step(its_step), token(its_token) {}

  message::FrameKind kind = message::FrameKind::kNewRanks;
  Step step{};
  std::uint64_t token = 0;
};

// In a caller. Never destroyed, because new ranks may ask until this one ends.
auto& yet_to_answer = *new std::map<std::uint64_t, std::set<Rank>>;   // by token
auto& questioners = *new std::map<std::uint64_t, std::vector<Rank>>;  // by undecided token
auto& accepted = *new std::vector<bool>;                              // by world

// In a new rank.
auto& received = *new std::optional<Welcome>;
bool admitted = false;

// Each entry is a run of consecutive ranks: its first, and its length.
Ballot encode(const Welcome& welcome) {
  Ballot ballot{.name = welcome.name, .context = welcome.context};
  std::vector<Ballot::Entry>& runs = ballot.entries;
  for (const Rank member : welcome.members->members()) {
    const auto rank = static_cast<std::int32_t>(member);
    if (runs.empty() || runs.back().first + runs.back().second != rank)
      runs.push_back({0, rank, 0});
    ++runs.back().second;
  }
  return ballot;
}

Welcome decode(const Ballot& ballot) {
  std::vector<Rank> members;
  for (const Ballot::Entry& run : ballot.entries) {
    for (int i = 0; i < run.second; ++i) members.push_back(run.first + i);
  }
  return {ballot.context, Group::of(std::move(members)), ballot.name};
}

void answer_question(Rank source, std::uint64_t token) {
  if (const auto undecided = questioners.find(token); undecided != questioners.end()) {
    undecided->second.push_back(source);
  } else if (const std::size_t world = number_of(port::world_of(source));
             world < accepted.size() && accepted[world]) {
    admit({source, source + 1});
  } else {
    port::call_off_world(token);
  }
}

[[maybe_unused]] const auto listener = message::on_new_ranks_frame = [](Rank source, Bytes bytes) {
  const auto frame = message::take_frame<Frame>(bytes);
  switch (frame.step) {
    case Step::kWelcome:
      received = decode(Ballot::parse(bytes));
      break;
    case Step::kAnswer:
      if (yet_to_answer.contains(frame.token)) yet_to_answer[frame.token].erase(source);
      break;
    case Step::kQuestion:
      answer_question(source, frame.token);
      break;
    case Step::kAdmission:
      admitted = true;
      break;
  }
};

bool is_lost(Rank rank) { return port::failed(rank) || port::cut_off(rank) || port::expelled(); }

// Returns whether `done` came to hold while the caller was there.
template <class Done>
bool await_from(Rank caller, Done done) {
  port::wait_until([&] { return done() || is_lost(caller); },
                   [&] {
                     return port::Awaited{port::Activity::kCollective, {caller}};
                   });
  return done();
}

bool is_admitted_by(Rank caller, std::uint64_t token) {
  if (is_lost(caller) || Group::world()->contains(caller)) return false;
  message::send_frame(caller, Frame(Step::kQuestion, token));
  return await_from(caller, [] { return admitted; });
}

bool is_admitted(const wire::Birth& birth) {
  if (!await_from(birth.asker, [] { return received.has_value(); })) return false;
  message::send_frame(birth.asker, Frame(Step::kAnswer, birth.token));
  return await_from(birth.asker, [] { return admitted; }) ||
         std::ranges::any_of(received.value().members->members(),
                             [&](Rank caller) { return is_admitted_by(caller, birth.token); });
}

}  // namespace

std::optional<Rank> send_and_await(std::uint64_t token, const Welcome& welcome,
                                   port::RankRange new_ranks) {
  const Ballot ballot = encode(welcome);
  std::set<Rank>& awaited = yet_to_answer[token];
  for (Rank rank = new_ranks.first; rank < new_ranks.end; ++rank) {
    awaited.insert(rank);
    if (!port::failed(rank)) message::send_ballot(rank, Frame(Step::kWelcome), ballot);
  }
  port::wait_until(
      [&] { return awaited.empty() || std::ranges::any_of(awaited, is_lost); },
      [&] {
        return port::Awaited{port::Activity::kCollective, {awaited.begin(), awaited.end()}};
      });
  const std::set<Rank> silent = std::move(yet_to_answer.extract(token).mapped());
  if (silent.empty()) return std::nullopt;
  return *std::ranges::find_if(silent, is_lost);
}

void admit(port::RankRange new_ranks) {
  for (Rank rank = new_ranks.first; rank < new_ranks.end; ++rank) {
    if (!port::failed(rank)) message::send_frame(rank, Frame(Step::kAdmission));
  }
}

Undecided::Undecided(std::uint64_t token) : token_(token) { questioners[token]; }

Undecided::~Undecided() {
  const std::vector<Rank> waiting = std::move(questioners.extract(token_).mapped());
  for (const Rank rank : waiting) answer_question(rank, token_);
}

void note_accepted(WorldId world) {
  accepted.resize(std::max<std::size_t>(accepted.size(), number_of(world) + 1));
  accepted[number_of(world)] = true;
}

std::optional<Welcome> await_admission() {
  const wire::Birth birth = port::birth();
  if (birth.token == 0) return std::nullopt;
  if (!is_admitted(birth)) {
    port::call_off_world(birth.token);
    port::wait_until_read();
    std::raise(SIGKILL);  // which its engine might never do, if that has no majority
  }
  return std::exchange(received, std::nullopt);
}

}  // namespace tidelock::mpi::welcome
