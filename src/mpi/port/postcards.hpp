// Messages to and from other machines: gives the post office its socket and its outbox.
#pragma once

#include "mpi/port/port.hpp"
#include "wire/record.hpp"

namespace tidelock::mpi::port::postcards {

void start();

std::byte* begin(Rank receiver, std::size_t bytes);
void end();
void end_burst();
// The same, and acknowledges postcards before their copies would leave.
void begin_wait();

// A look is a system call. The longer no datagram has come, the more seldom one is due.
enum class Look : std::uint8_t { kIfDue, kNow };
// Whether a datagram has come. It needs no library lock.
bool any_unread(Look look = Look::kIfDue);
// Whether any_unread() has already found one.
bool any_found();
void deliver_found();
void deliver_all();
// For a message from another machine that the engine brought.
void deliver(const wire::Record& record);

// While it lasts, the engine wakes this rank when a datagram comes.
class Alarm {
 public:
  Alarm();
  ~Alarm();
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

 private:
  bool set_ = false;
};

}  // namespace tidelock::mpi::port::postcards
