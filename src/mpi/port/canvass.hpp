// One question, put to any number of ranks or to their engines. Nothing here waits.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "wire/canvass.hpp"

namespace tidelock::mpi::port {

class Canvass {
 public:
  using Topic = wire::Canvass::Topic;
  struct Answer {
    std::uint64_t value = 0;
    std::string text;
  };

  explicit Canvass(Topic topic);
  ~Canvass();
  Canvass(const Canvass&) = delete;
  Canvass& operator=(const Canvass&) = delete;

  // The first call for a rank sends the question. Null until the answer has come.
  const Answer* ask(Rank rank);

  static void hear(const wire::Record& answer);
  // For a question that has come to this rank.
  static void answer(Rank asker, std::uint64_t number, const Answer& answer);

 private:
  wire::Canvass question_;
  std::map<Rank, std::optional<Answer>> answers_;
};

// The way to the engine of a machine that has, or had, ranks of this family.
struct Contact {
  Rank rank;  // always the same one
  bool has_survivor;
};
std::vector<Contact> contacts();

}  // namespace tidelock::mpi::port
