#include "protocol/data/data_path.hpp"

#include <boost/container/small_vector.hpp>

#include "base/invariant.hpp"
#include "protocol/data/link_output.hpp"

namespace tidelock::protocol {

using data::SharedLink;

DataPath::DataPath(const Directory& directory, MachineId self, std::size_t links_per_peer,
                   const data::Surroundings& surroundings)
    : context_{surroundings, directory, self}, links_(context_, ends_, links_per_peer) {
  add_ranks(directory.ranks());
  for (const wire::Kind kind :
       {wire::Kind::kVouch, wire::Kind::kRevocationStep, wire::Kind::kRankNews}) {
    handlers_.for_engine.add(kind, [this](Turn&, SharedLink& from, const wire::Record& record) {
      context_.control.from_engine(from.id.peer, record);
    });
  }
  handlers_.for_engine.add(SeriesEnd::kKind,
                           [](Turn&, SharedLink& from, const wire::Record& record) {
                             if (const auto end = record.as<SeriesEnd>())
                               from.received.forget(*end);
                           });
  handlers_.for_engine.add(
      wire::Kind::kAmendment, [this](Turn& turn, SharedLink& from, const wire::Record& record) {
        ranks_.leave(turn);
        from.is_ignored = !context_.control.take_amendment(from.id.peer, record.body);
      });
}

void DataPath::add_ranks(std::size_t total) {
  const std::lock_guard lock(growth_mutex_);
  links_.add_ranks(total);
  ranks_.add_ranks(total);
  ends_.add_ranks(total);  // last, since records may then name them
}

void DataPath::erase_ranks(const Erasure& erased) {
  const std::lock_guard lock(growth_mutex_);
  links_.erase_ranks(erased);
  ranks_.erase_ranks(erased);
  ends_.erase_ranks(erased);
}

void DataPath::add_machines(std::size_t total) {
  const std::lock_guard lock(growth_mutex_);
  context_.transport.add_machines(total);
  context_.peers.grow_to(total);
  relays_.add_machines(total);
  links_.add_machines(total);
}

void DataPath::publish(Turn& turn) {
  invariant(turn.target == nullptr && turn.writing == nullptr, "a turn ends with no lock held");
  router_.accept_loopback(turn);
  ranks_.publish(turn);
}

void DataPath::flush(Turn& turn) {
  relays_.pass_on(turn, input_);
  do {
    publish(turn);
    // The newest first: a grant that follows an unlock has more waiting on it than the unlock has.
    for (; !turn.links.empty(); turn.links.pop_back()) {
      transmit(*turn.links.back(), turn, ends_, relays_, context_.transport);
    }
  } while (relays_.pass_on(turn, input_));
}

void DataPath::flush_urgent(Turn& turn) {
  const auto can_wait = [&](SharedLink* shared) {
    const std::lock_guard lock(shared->mutex);
    return shared->link && !shared->is_pressed && shared->link->out.has_bulk_or_will() &&
           (turn.is_behind || shared->link->peer_is_behind(turn.now, 2 * turn.beat));
  };
  const auto bulk = std::partition(turn.links.begin(), turn.links.end(), std::not_fn(can_wait));
  const boost::container::small_vector<SharedLink*, 16> held(bulk, turn.links.end());
  turn.links.erase(bulk, turn.links.end());
  flush(turn);
  turn.links.assign(held.begin(), held.end());
}

void DataPath::tick(Turn& turn) {
  // What a rank has not hurried leaves all the same.
  ranks_.each([&](const auto& each) {
    if (!context_.host.outbox(each.rank).awaits_round())
      outboxes_.drain(turn, each.rank, Reach::kUntilCongested);
  });
  turn.now = context_.clock.now();
  relays_.tick(turn.now.running);
  for (SharedLink* shared : links_.begin_tick()) tick_link(turn, *shared);
  backlogs_.end_tick();
  if (!context_.expelled) ranks_.each_server(turn, [](Server& server) { server.tick(); });
}

void DataPath::tick_link(Turn& turn, SharedLink& shared) {
  const std::lock_guard lock(shared.mutex);
  outboxes_.move_line_if_due(shared, turn);
  if (!shared.link) return;
  Link& link = *shared.link;
  link.tick(turn.now);
  for (const SeriesEnd& end : shared.sent.take_ended(turn.now.running)) {
    wire::put(shared.start_record(wire::header_for<SeriesEnd>(0, 0), turn.now), end);
    shared.mark(turn);
  }
  shared.route.batch_under_way = false;  // in case no answer comes
  backlogs_.measure(shared);
  const bool overdue = link.out.release_overdue(turn.now.running - timing::kDatagramOverdue) ||
                       link.repeater.tick(link.out, turn.now.running);
  const bool owes_answers =
      shared.unhurried_since && turn.now.running - *shared.unhurried_since >= timing::kTick;
  const bool owes_frame = (link.frame_due() || owes_answers) && !shared.is_gathering(turn.now);
  if (relays_.reroute(shared, turn.now) || overdue || owes_frame || shared.route.batch_kept) {
    shared.mark(turn);
  }
}

void DataPath::set_state(MachineId machine, MachineState state) {
  if (is_parted(state)) context_.host.parting_from(machine);
  context_.peers[machine].state = state;
  if (state == MachineState::kLive) context_.peers[machine].given_up = false;
  if (!is_final(state)) return;
  if (machine == context_.self) context_.expelled = true;
  links_.close(machine);
}

}  // namespace tidelock::protocol
