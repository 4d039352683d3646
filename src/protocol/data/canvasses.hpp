// Answers a wire::Canvass in a local rank's place, or hands it to that rank.
#pragma once

#include "protocol/data/marks.hpp"
#include "protocol/data/router.hpp"

namespace tidelock::protocol::data {

class Canvasses {
 public:
  Canvasses(const Context& context, Handlers& handlers, const EndLog& ends, LocalRanks& ranks,
            Router& router);

 private:
  void answer(Turn& turn, const wire::Record& request);
  std::string use_marks(const wire::Canvass& question, Rank author, Bytes text);
  void deliver(Turn& turn, const wire::Record& record);

  const Context& context_;
  const EndLog& ends_;
  LocalRanks& ranks_;
  Router& router_;
  Mutex mutex_;
  Marks marks_;
};

}  // namespace tidelock::protocol::data
