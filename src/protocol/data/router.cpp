#include "protocol/data/router.hpp"

namespace tidelock::protocol::data {
namespace {

using wire::Kind;

// Whether the record goes the way of a request. Answers return on the link that their request took.
bool is_from_origin(Kind kind) { return !wire::is_reply(kind) && kind != Kind::kRevoke; }

}  // namespace

std::size_t Router::accept(Turn& turn, const wire::Record& record, Server::Arrival arrival,
                           Bytes following) {
  Server::Following others{following};
  const wire::Header& header = record.header;
  turn.follows_copies = wire::is_about_early_copies(header.kind);
  if (wire::is_request(header.kind)) {
    turn.served_at = turn.now.real;
    LocalRank& target = ranks_.at(header.destination);
    if (turn.target != &target) ranks_.enter(turn, target);
    if (target.is_hidden) [[unlikely]] {
      target.take_mail();
      return 0;
    }
    if (header.kind == Kind::kLock && ends_.is_fenced(header.source)) return 0;
    target.server.handle(record, arrival, others);
  } else if (wire::is_message(header.kind) || wire::is_reply(header.kind)) {
    turn.served_at = turn.now.real;
    std::copy_n(record.body.data(), record.body.size(), ranks_.deliver(turn, header));
  } else if (const auto* handle = handlers_.for_rank.find(header.kind)) {
    (*handle)(turn, record);
  }
  return others.taken;
}

std::byte* Router::send(Turn& turn, const wire::Header& header, Links::Haste haste) {
  if (!context_.is_local(header.destination)) {
    const LinkId id = is_from_origin(header.kind)
                          ? links_.between(header.source, header.destination)
                          : links_.between(header.destination, header.source);
    return links_.append(turn, id, header, haste);
  }
  if (!wire::is_request(header.kind) && handlers_.for_rank.find(header.kind) == nullptr) {
    return ranks_.deliver(turn, header);
  }
  if (const auto* mail = handlers_.mail.find(header.kind)) return (*mail)(turn, header);
  return wire::start_record(turn.loopback.extend(wire::record_bytes(header.body_bytes)), header);
}

void Router::accept_loopback(Turn& turn) {
  while (!turn.loopback.empty()) {
    const Buffer records = std::exchange(turn.loopback, {});
    Bytes rest = records.view();
    while (const auto record = wire::take_record(rest)) accept(turn, record, {});
    ranks_.leave(turn);
  }
}

}  // namespace tidelock::protocol::data
