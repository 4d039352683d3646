// Proving, sending and answering the datagrams of the roll call.
#include "engine/net/roll_call_message.hpp"

#include <sodium.h>
#include <sys/socket.h>

#include <cstring>

#include "base/tree.hpp"
#include "engine/net/job_digest.hpp"

namespace tidelock::engine {
namespace {

Key proof_of(const RollCallMessage& message, const Key& job_key) {
  return keyed_hash(job_key,
                    std::as_bytes(std::span(&message, 1)).first(offsetof(RollCallMessage, proof)));
}

}  // namespace

std::optional<RollCallMessage> parse_roll_call_message(Bytes datagram) {
  RollCallMessage message;
  if (datagram.size() != sizeof message ||
      std::memcmp(datagram.data(), message.magic.data(), message.magic.size()) != 0) {
    return std::nullopt;
  }
  std::memcpy(&message, datagram.data(), sizeof message);
  return message;
}

bool is_proved(const RollCallMessage& message, const Key& job_key) {
  return crypto_verify_32(proof_of(message, job_key).data(), message.proof.data()) == 0;
}

void prove_and_send(int socket, RollCallMessage message, const Address& to, const Key& job_key) {
  message.proof = proof_of(message, job_key);
  // A datagram that cannot be sent counts as lost: calls are repeated.
  send_to(socket, &message, sizeof message, to);
}

std::optional<RollCallMessage> answer_latecomer(const RollCallMessage& call, MachineId self,
                                                const Session& session, bool may_be_over) {
  using Kind = RollCallMessage::Kind;
  if (call.kind != Kind::kCall || call.to != self) return std::nullopt;
  RollCallMessage answer{.from = self, .to = call.from, .nonce = session.nonce, .echo = call.nonce};
  const auto relative = session.relatives.find(call.from);
  if (relative == session.relatives.end() || relative->second != call.nonce) {
    // The caller may belong to the next job on these hosts, which must wait for this one's port.
    if (may_be_over || differing_aspect(session.job_digest, call.job_digest) != nullptr)
      return std::nullopt;
    answer.kind = Kind::kFailure;
    set_text(answer.text, "the job is already running, and a machine can join it only with --join");
    return answer;
  }
  if (self != 0 && call.from == tree_parent(self)) return std::nullopt;
  answer.kind = Kind::kStart;
  answer.run = session.run;
  return answer;
}

}  // namespace tidelock::engine
