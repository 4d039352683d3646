// Leaving the library lock while a thread waits.
#pragma once

namespace tidelock::mpi::port {

// Gives up the lock, however deeply this thread holds it, for the life of the object.
class Absence {
 public:
  Absence();
  ~Absence();
  Absence(const Absence&) = delete;
  Absence& operator=(const Absence&) = delete;

 private:
  int depth_ = 0;
};

}  // namespace tidelock::mpi::port
