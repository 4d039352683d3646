// The part of Python's C interface that the library uses. The functions are null unless the process
// holds an interpreter.
#pragma once

#include <sys/types.h>

#define TIDELOCK_FROM_PYTHON [[gnu::weak, gnu::visibility("default")]]

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
TIDELOCK_FROM_PYTHON int Py_AddPendingCall(int (*function)(void*), void* argument);
TIDELOCK_FROM_PYTHON void* Py_BuildValue(const char* format, ...);
TIDELOCK_FROM_PYTHON void Py_DecRef(void* object_or_null);
TIDELOCK_FROM_PYTHON void Py_GetArgcArgv(int* argc, wchar_t*** argv);
TIDELOCK_FROM_PYTHON void Py_IncRef(void* object_or_null);
TIDELOCK_FROM_PYTHON int Py_IsInitialized();
TIDELOCK_FROM_PYTHON void* PyCFunction_NewEx(void* method, void* self, void* module);
TIDELOCK_FROM_PYTHON void* PyDict_GetItemString(void* dictionary, const char* key);
TIDELOCK_FROM_PYTHON void PyErr_Clear();
TIDELOCK_FROM_PYTHON void* PyEval_SaveThread();
TIDELOCK_FROM_PYTHON int PyGILState_Check();
TIDELOCK_FROM_PYTHON int PyGILState_Ensure();
TIDELOCK_FROM_PYTHON void* PyGILState_GetThisThreadState();
TIDELOCK_FROM_PYTHON void PyGILState_Release(int state);
TIDELOCK_FROM_PYTHON void* PyImport_AddModule(const char* name);
TIDELOCK_FROM_PYTHON void* PyImport_GetModuleDict();
TIDELOCK_FROM_PYTHON void* PyImport_ImportModule(const char* name);
TIDELOCK_FROM_PYTHON int PyList_Append(void* list, void* item);
TIDELOCK_FROM_PYTHON void* PyList_GetItem(void* list, ssize_t index);
TIDELOCK_FROM_PYTHON int PyList_SetItem(void* list, ssize_t index, void* item);
TIDELOCK_FROM_PYTHON ssize_t PyList_Size(void* list);
TIDELOCK_FROM_PYTHON size_t PyLong_AsSize_t(void* number);
TIDELOCK_FROM_PYTHON ssize_t PyLong_AsSsize_t(void* number);
TIDELOCK_FROM_PYTHON void* PyLong_AsVoidPtr(void* number);
TIDELOCK_FROM_PYTHON void* PyObject_CallMethod(void* object, const char* name, const char* format,
                                               ...);
TIDELOCK_FROM_PYTHON void* PyObject_GetAttrString(void* object, const char* name);
TIDELOCK_FROM_PYTHON int PyObject_IsInstance(void* object, void* type);
TIDELOCK_FROM_PYTHON void* PyObject_Type(void* object);
TIDELOCK_FROM_PYTHON void* PySys_GetObject(const char* name);
TIDELOCK_FROM_PYTHON void* PyTuple_GetItem(void* tuple, ssize_t index);
TIDELOCK_FROM_PYTHON int PyType_IsSubtype(void* type, void* base);
TIDELOCK_FROM_PYTHON void PyType_Modified(void* type);
TIDELOCK_FROM_PYTHON int PyUnicode_CompareWithASCIIString(void* text, const char* other);
}
// NOLINTEND(readability-identifier-naming)

namespace tidelock::mpi::port::python {

// A PyMethodDef of the stable ABI.
struct Method {
  void* callable() { return PyCFunction_NewEx(this, nullptr, nullptr); }

  const char* name;
  void* (*function)(void* self, void* arguments);
  int flags = 1;  // METH_VARARGS
  const char* documentation = nullptr;
};

// Holds the interpreter's lock.
class Gil {
 public:
  Gil() = default;
  ~Gil() { PyGILState_Release(state_); }
  Gil(const Gil&) = delete;
  Gil& operator=(const Gil&) = delete;

 private:
  int state_ = PyGILState_Ensure();
};

}  // namespace tidelock::mpi::port::python
