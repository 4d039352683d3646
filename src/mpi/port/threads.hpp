// Leaving the library lock while a thread waits, or runs the program's own code.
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
  bool had_lock_;
};

// The deputy's turn. It is true if it has the lock, and no thread is in a call or can begin one.
class BetweenCalls {
 public:
  BetweenCalls();
  ~BetweenCalls() { end(); }
  BetweenCalls(const BetweenCalls&) = delete;
  BetweenCalls& operator=(const BetweenCalls&) = delete;

  explicit operator bool() const;
  bool has_lock() const { return has_lock_; }
  void end();

 private:
  bool has_lock_;
};

// Surrounds every call of the program's own code, which may wait for a thread that calls MPI.
// Afterwards this thread's next wait() returns at once, since others may have done what it awaits.
class Callout {
 public:
  Callout();
  ~Callout();
  Callout(const Callout&) = delete;
  Callout& operator=(const Callout&) = delete;

 private:
  Absence absence_;
};

// Its arguments are copied while the lock is still held.
template <class Function, class... Arguments>
auto call_out(const Function& function, Arguments... arguments) {
  const Callout callout;
  return function(arguments...);
}

// For a thread that ends the process, and never returns from its call. Any other that comes to the
// library stops there for good, without the lock of Python's interpreter, which this one may need.
void shut_out_other_threads();

// Whether another thread could make a call while this one waits.
bool has_other_threads();

// Whether this thread has yet to reach a safe point that was asked for.
[[gnu::tls_model("initial-exec")]] inline thread_local bool awaits_safe_point = false;

}  // namespace tidelock::mpi::port
