#include "mpi/rma/queries.hpp"

#include <mpi-ext.h>

#include <boost/scope_exit.hpp>
#include <list>

#include "mpi/port/news.hpp"
#include "mpi/rma/mirror_call.hpp"

namespace tidelock::mpi::rma {
namespace {

struct Question {
  std::uint64_t id = 0;
  const Access* access = nullptr;
  wire::Mode mode{};
  bool answered = false;
  int error = MPI_SUCCESS;
  wire::Geometry geometry;
  std::vector<CountedReport> reports;
};

auto& questions = *new std::list<Question>;
std::uint64_t questions_asked = 0;

void take_report(Question& question, Bytes body) {
  const wire::Report head = wire::take<wire::Report>(body).value();
  question.answered = head.report == 0;
  if (question.answered) return;
  if (head.has_failed != 0 && port::is_in_family(head.origin)) port::note_dead(head.origin);
  if (question.reports.empty() || question.reports.back().id != head.report) {
    question.reports.push_back(
        {head.report, head.origin, static_cast<int>(head.cause), head.is_spoiled != 0});
  }
  question.reports.back().ranges.append(body);
}

class Replies final : public port::WindowListener {
  void on_reply(const wire::Record& record) override {
    const wire::Kind kind = record.header.kind;
    if (kind == wire::Kind::kMirrorResult)
      return MirrorCall::hear(record.as<wire::MirrorResult>().value());
    if (kind != wire::Kind::kGeometry && kind != wire::Kind::kReport) return Access::route(record);
    const auto question = std::ranges::find(questions, record.as<std::uint64_t>(), &Question::id);
    if (question == questions.end()) return;
    if (kind == wire::Kind::kReport) return take_report(*question, record.body);
    question->geometry = record.as<wire::Geometry>().value();
    question->answered = question->geometry.size >= 0;
    if (!question->answered) question->error = MPIX_ERR_UNREACHABLE;
  }

  void on_news() override {
    Access::route_news();
    for (Question& question : questions) {
      if (question.error == MPI_SUCCESS) question.error = question.access->obstacle(question.mode);
    }
  }
};

Question ask(Access& access, wire::Mode mode, wire::Topic topic, std::int64_t address = 0) {
  const auto place = questions.insert(
      questions.end(), {++questions_asked, &access, mode, false, access.obstacle(mode)});
  BOOST_SCOPE_EXIT_ALL(&) { questions.erase(place); };
  // Reports are asked for behind the epoch's own records, and so wait for its grant.
  const bool in_epoch = topic == wire::Topic::kReports && access.is_open();
  const bool needs_grant = in_epoch && !access.epoch.granted() && access.error() == MPI_SUCCESS;
  const auto grant_failed = [&] {
    return needs_grant && !access.epoch.granted() && access.error() != MPI_SUCCESS &&
           access.error() != MPIX_ERR_LOCK_RECLAIMED;
  };
  if (place->error == MPI_SUCCESS) {
    if (needs_grant) access.sync(wire::Purpose::kProgress);
    const bool waits = in_epoch && access.error() == MPI_SUCCESS;
    if (waits) access.announce();
    port::post(access.peer,
               wire::Query{waits ? access.id() : 0, place->id, access.window, topic, address});
    access.await_that(
        [&] { return place->answered || place->error != MPI_SUCCESS || grant_failed(); });
  }
  Question question = std::move(*place);
  // What has ended the question may have ended the epoch too, which has only one error.
  const bool ended_both =
      (access.is_open() && access.error() == question.error) || (in_epoch && port::expelled());
  if (grant_failed() || (!question.answered && ended_both)) access.check();
  if (!question.answered) throw access.describe(question.error);
  return question;
}

}  // namespace

void listen() {
  static Replies replies;
  port::set_window_listener(replies);
}

wire::Geometry ask_geometry(Access& access, wire::Mode mode, std::int64_t least_size) {
  return ask(access, mode, wire::Topic::kGeometry, least_size).geometry;
}

void seek_gate(Access& access, bool direct, void* own_base) {
  // Not sooner, or another thread would open an epoch meanwhile, which could never use the gate.
  BOOST_SCOPE_EXIT_ALL(&) { access.gate_sought = true; };
  if (access.is_far()) return;
  try {
    const wire::Geometry answer = ask(access, wire::Mode::kShared, wire::Topic::kGate).geometry;
    if (access.gate_sought) return;  // by such a thread
    const wire::GateAddress& address = answer.gate;
    if (address.token == 0 || number_of(port::channel.slot) >= address.seats) return;
    // Where the engine must make the operations, a lock that travels with them costs nothing.
    // An owner that shares its core with other ranks would seldom be running.
    const bool is_slow = address.window == wire::kAtOwner && port::channel.page->pacing.crowded;
    if (direct || (address.window != 0 && !is_slow)) {
      access.gate.emplace(answer, own_base, access.window, access.peer);
    }
  } catch (const std::exception&) {
    // The engine serves the epoch then, or says what is wrong with the target.
  }
}

void check_region(Access& own, const void* base) {
  const auto address = static_cast<std::int64_t>(value_of(base));
  std::optional<Error> lost;  // with the window, which its next epoch will say
  attempt(lost, [&] { ask(own, wire::Mode::kShared, wire::Topic::kDetach, address); });
}

std::vector<CountedReport> ask_reports(Access& access) {
  return ask(access, wire::Mode::kShared, wire::Topic::kReports).reports;
}

}  // namespace tidelock::mpi::rma
