#include "launch/link/pmi.hpp"

#include <dlfcn.h>

#include <array>

#include "base/format.hpp"
#include "launch/system/user_error.hpp"

namespace tidelock::launch {
namespace {

constexpr int kLongestValue = 1024;
constexpr const char* kNodeKey = "tidelock";
constexpr int kAnyTask = -1;

}  // namespace

template <class... Arguments>
void Pmi::call(const char* name, Arguments... arguments) const {
  const auto function = reinterpret_cast<int (*)(Arguments...)>(dlsym(library_, name));
  if (function == nullptr) throw UserError(formatted("libpmi2 has no {}", name), 1);
  if (const int error = function(arguments...)) {
    throw UserError(formatted("Slurm's {} gave error {}", name, error), 1);
  }
}

Pmi::Pmi() : library_(dlopen("libpmi2.so.0", RTLD_NOW)) {
  if (library_ == nullptr) {
    throw UserError(formatted("{}; put Slurm's libpmi2 on LD_LIBRARY_PATH, or start the program "
                              "with mpiexec in place of srun",
                              dlerror()),
                    1);
  }
  int spawned = 0;
  int program = 0;
  call("PMI2_Init", &spawned, &size_, &rank_, &program);
}

void Pmi::put(const std::string& name, const std::string& text) {
  call("PMI2_KVS_Put", name.c_str(), text.c_str());
}

void Pmi::fence() { call("PMI2_KVS_Fence"); }

std::string Pmi::get(const std::string& name) const {
  const char* const own_job = nullptr;
  std::array<char, kLongestValue + 1> text{};
  int length = 0;
  call("PMI2_KVS_Get", own_job, kAnyTask, name.c_str(), text.data(), kLongestValue, &length);
  return text.data();
}

void Pmi::tell_node(const std::string& text) {
  call("PMI2_Info_PutNodeAttr", kNodeKey, text.c_str());
}

std::string Pmi::told_to_node() const {
  std::array<char, kLongestValue + 1> text{};
  int found = 0;
  call("PMI2_Info_GetNodeAttr", kNodeKey, text.data(), kLongestValue, &found, 0);
  return text.data();
}

void Pmi::finish() { call("PMI2_Finalize"); }

}  // namespace tidelock::launch
