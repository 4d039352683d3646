#include "mpi/message/freed_receives.hpp"

#include <unordered_map>

#include "mpi/message/frames.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/waiting.hpp"

namespace tidelock::mpi::message {
namespace {

int ends_of_sends = 0;
std::vector<Rank> askers;                 // who wait for this rank's answer
std::unordered_map<Rank, bool> answered;  // by the ranks that have been asked

bool is_receiving(Request& request) {
  return !request.check() && request.awaited().activity == port::Activity::kReceive;
}

void await_end_of_sends(Request& receive, const std::vector<Rank>& senders) {
  for (const Rank rank : senders) {
    if (answered.emplace(rank, false).second && !port::failed(rank)) {
      send_frame(rank, FrameKind::kHaveYouSentAll);
    }
  }
  for (const Rank rank : senders) {
    port::wait_until(
        [&] {
          return answered[rank] || obstacle(receive.comm->context, rank) || !is_receiving(receive);
        },
        [&] {
          return port::Awaited{port::Activity::kReceive, {rank}};
        });
  }
}

}  // namespace

EndOfSends::EndOfSends() {
  ++ends_of_sends;
  for (const Rank rank : std::exchange(askers, {})) freed_receives::on_question(rank);
}

EndOfSends::~EndOfSends() { --ends_of_sends; }

void freed_receives::complete() {
  for (const RequestPtr& request : freed_requests()) {
    if (!is_receiving(*request)) continue;
    const auto named = request->awaited().ranks;
    await_end_of_sends(*request, named.empty() ? request->comm->peers().members()
                                               : std::vector<Rank>(named.begin(), named.end()));
    if (is_receiving(*request)) request->cancel();  // which leaves a matched one alone
    port::wait_until([&] { return !is_receiving(*request); }, [&] { return request->awaited(); });
  }
}

void freed_receives::on_question(Rank source) {
  if (ends_of_sends == 0) return askers.push_back(source);
  if (!port::failed(source)) send_frame(source, FrameKind::kSentAll);
}

void freed_receives::on_answer(Rank source) { answered[source] = true; }

}  // namespace tidelock::mpi::message
