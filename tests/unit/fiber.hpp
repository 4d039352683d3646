// A function with a stack of its own, which runs only when it is resumed. So code that blocks can
// be interleaved in any chosen order, and far faster than by threads.
#pragma once

#include <sanitizer/common_interface_defs.h>
#include <ucontext.h>

#include <functional>
#include <memory>

#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber

namespace tidelock::test {

class Fiber {
 public:
  explicit Fiber(std::function<void()> body) : body_(std::move(body)) {
    getcontext(&own_);
    own_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
    makecontext(&own_, enter, 0);
  }
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  bool has_ended() const { return has_ended_; }

  void resume() {
    running = this;
    void* frames = nullptr;
    depart(&frames, stack_.get(), kStackBytes);
    jump(caller_, own_);
    arrive(frames, nullptr, nullptr);
  }

  // Called by the body.
  void yield() {
    void* frames = nullptr;
    depart(has_ended_ ? nullptr : &frames, callers_stack_, callers_bytes_);
    jump(own_, caller_);
    arrive(frames, &callers_stack_, &callers_bytes_);
  }

 private:
  static constexpr std::size_t kStackBytes = 120 * 1024;

  static void enter() {
    Fiber& fiber = *running;
    arrive(nullptr, &fiber.callers_stack_, &fiber.callers_bytes_);
    fiber.body_();
    fiber.has_ended_ = true;
    fiber.yield();
  }

  // The address sanitizer warns of swapcontext(), and must be told of each change of stacks.
  [[gnu::noinline]] static void jump(ucontext_t& from, const ucontext_t& to) {
    volatile bool is_back = false;
    getcontext(&from);
    if (is_back) return;
    is_back = true;
    setcontext(&to);
  }
  static void depart(void** frames, const void* stack, std::size_t bytes) {
    if (__sanitizer_start_switch_fiber != nullptr)
      __sanitizer_start_switch_fiber(frames, stack, bytes);
  }
  static void arrive(void* frames, const void** stack, std::size_t* bytes) {
    if (__sanitizer_finish_switch_fiber != nullptr)
      __sanitizer_finish_switch_fiber(frames, stack, bytes);
  }

  static inline Fiber* running = nullptr;

  std::function<void()> body_;
  std::unique_ptr<char[]> stack_ = std::make_unique_for_overwrite<char[]>(kStackBytes);
  ucontext_t own_{};
  ucontext_t caller_{};
  const void* callers_stack_ = nullptr;
  std::size_t callers_bytes_ = 0;
  bool has_ended_ = false;
};

}  // namespace tidelock::test
