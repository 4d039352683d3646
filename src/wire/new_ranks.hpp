// The records by which a rank has a world started or called off, or another rank killed.
// docs/internals/worlds.md has the rules.
#pragma once

#include <string>
#include <vector>

#include "wire/record.hpp"

namespace tidelock::wire {

// Asks for a world in the sender's family. It is followed by `like` Ranks, `group` Ranks, and then
// by commands, and is answered by one WorldAnswer. The world has a rank for each of `like`, which
// runs that rank's program, and then the ranks of each command.
struct StartWorld {
  static constexpr Kind kKind = Kind::kStartWorld;
  static constexpr std::size_t kMostCommandBytes = 32 * 1024;  // in all

  std::uint64_t token = 0;  // unique in the job, and not zero
  std::uint32_t like = 0;
  std::uint32_t group = 0;  // living ranks whose machines are best avoided; any sample will do
};

struct WorldAnswer {
  static constexpr Kind kKind = Kind::kWorldAnswer;
  std::uint64_t token = 0;
  Rank first = 0;
  Rank size = 0;  // zero if there was no room
};

// Has the ranks of the token's world killed, which does not fail the job. Any rank may send it,
// also before the world has started. Engines do the same by themselves if one of its ranks ends
// before MPI_Init, or if the rank that asked fails while one has yet to call it.
struct CallOffWorld {
  static constexpr Kind kKind = Kind::kCallOffWorld;
  std::uint64_t token = 0;
};

// Answered by one Done, when the order has left this machine.
struct Evict {
  static constexpr Kind kKind = Kind::kEvict;
  std::uint64_t rank = 0;
};

struct Command {
  Rank ranks = 0;
  std::string directory;                 // an absolute path
  std::vector<std::string> arguments;    // the program comes first
  std::vector<std::string> environment;  // NAME=VALUE, on top of what the sender was started with

  friend auto operator<=>(const Command&, const Command&) = default;
};

// Three counts, and then the strings, each with a zero at its end.
inline void append_command(std::vector<std::byte>& bytes, const Command& command) {
  const auto add = [&](Bytes more) { bytes.insert(bytes.end(), more.begin(), more.end()); };
  const auto add_text = [&](const std::string& text) {
    add(std::as_bytes(std::span(text.c_str(), text.size() + 1)));
  };
  add(bytes_of(command.ranks));
  add(bytes_of(static_cast<std::uint32_t>(command.arguments.size())));
  add(bytes_of(static_cast<std::uint32_t>(command.environment.size())));
  add_text(command.directory);
  for (const std::string& each : command.arguments) add_text(each);
  for (const std::string& each : command.environment) add_text(each);
}

// Takes one off the front of `bytes`, unless it is malformed.
inline std::optional<Command> take_command(Bytes& bytes) {
  Command command;
  std::uint32_t arguments = 0;
  std::uint32_t settings = 0;
  const auto take_text = [&](std::string& text) {
    const std::string_view rest(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    text = rest.substr(0, rest.find('\0'));
    if (text.size() == rest.size()) return false;
    bytes = bytes.subspan(text.size() + 1);
    return true;
  };
  bool whole = take_into(command.ranks, bytes) && take_into(arguments, bytes) &&
               take_into(settings, bytes) && arguments > 0 && take_text(command.directory);
  while (whole && arguments-- > 0) whole = take_text(command.arguments.emplace_back());
  while (whole && settings-- > 0) whole = take_text(command.environment.emplace_back());
  return whole ? std::optional(std::move(command)) : std::nullopt;
}

}  // namespace tidelock::wire
