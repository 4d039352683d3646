// Broadcasts a round.
#include "recovery/round.hpp"

#include "recovery/survivors.hpp"

namespace ensemble {

// Nothing changes unless all of it arrives, since this rank may be the first survivor next time.
bool Round::share() {
  struct {
    Terms terms;
    int count;
  } head{terms, static_cast<int>(members.size())};
  if (checked(MPI_Bcast(&head, sizeof head, MPI_BYTE, 0, survivors()))) return false;
  std::vector<int> list = members;
  list.resize(head.count);
  if (head.count > 0 && checked(MPI_Bcast(list.data(), head.count, MPI_INT, 0, survivors())))
    return false;
  *this = {head.terms, std::move(list)};
  return true;
}

}  // namespace ensemble
