// The datagrams of the roll call, which are proved with the job's key.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "engine/net/session.hpp"

namespace tidelock::engine {

// Every version must keep this layout, so that a difference of versions can be reported.
struct RollCallMessage {
  enum class Kind : std::uint32_t {
    kCall,     // repeated until the job has formed
    kStart,    // from a parent
    kFailure,  // the job cannot form
    kBadKey,   // the only kind that its receiver cannot check
  };

  std::array<char, 4> magic{'T', 'L', 'r', 'c'};
  Kind kind{};
  MachineId from = 0;
  MachineId to = 0;
  Nonce nonce{};  // the sender's
  Nonce echo{};   // the receiver's, which shows that this is no replay
  std::array<char, 28> version{};
  std::uint32_t absent = 0;  // machines not accounted for: below a child, or known to a parent
  Key job_digest{};
  Key run{};                     // kStart
  std::array<char, 400> text{};  // who is absent, or why the job cannot form
  Key proof{};
};
static_assert(sizeof(RollCallMessage) == 576);

// Returns nothing if the datagram belongs to another protocol. Does not check the proof.
std::optional<RollCallMessage> parse_roll_call_message(Bytes datagram);
bool is_proved(const RollCallMessage& message, const Key& job_key);
void prove_and_send(int socket, RollCallMessage message, const Address& to, const Key& job_key);

// What a machine that has left the roll call says to one that is still in it, if anything.
std::optional<RollCallMessage> answer_latecomer(const RollCallMessage& call, MachineId self,
                                                const Session& session, bool may_be_over);

template <std::size_t N>
void set_text(std::array<char, N>& field, std::string_view text) {
  field = {};
  text.copy(field.data(), N);
}

template <std::size_t N>
std::string text_of(const std::array<char, N>& field) {
  const std::string_view text(field.data(), N);
  return std::string(text.substr(0, text.find('\0')));
}

}  // namespace tidelock::engine
