// Which team a rank is in.
#include "mpi/port/teams.hpp"

#include "mpi/binding/api.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::api {

using namespace mpi;

void Team_info(int* team, int* teams, int* attempt) {
  const bool has_teams = port::team_count() > 0;
  const AttemptId own = has_teams ? port::attempt_of(port::channel.rank) : AttemptId{0, 1};
  *team = static_cast<int>(own.member);
  *teams = has_teams ? static_cast<int>(port::team_count()) : 1;
  *attempt = static_cast<int>(own.number);
}

}  // namespace tidelock::api
