/* The hooks of rewritten code; see `rewrite`.
 *
 * Each gives back what it was given, unless a stand-in may be involved. Only then does it call the
 * function of its name in `gate`. A hook is used as `hook[x]`, which adds no frame, shows in no
 * profile, and gives no other thread a turn.
 */
#include "../../_common.h"
#include "_kinds.h"

#include "_relays.h"

typedef struct Hook {
    PyObject_HEAD
    const char *name;
    PyObject *(*apply)(struct Hook *, PyObject *);
    int wanted, entered;
} Hook;

static PyObject *ask(const char *name, PyObject *item) { return ask_gate(name, &item, 1); }

static PyObject *unless_holding(Hook *hook, PyObject *item) {
    int holds = may_hold(item, hook->wanted, hook->entered, MANY_STEPS);
    return holds < 0 ? NULL : holds ? ask(hook->name, item) : Py_NewRef(item);
}

/* Say whether the running function returns to a library that the user's code has called. */
static int is_called_back(void) {
    PyFrameObject *caller = PyFrame_GetBack(PyEval_GetFrame());
    PyObject *names = caller ? PyFrame_GetGlobals(caller) : NULL;
    int is_so = names && (caller == exposure->caller() || !is_gated(names));
    Py_XDECREF(names);
    Py_XDECREF(caller);
    return is_so;
}

/* For what leaves a function. Only a consumer that is not the user's own code needs values. */
static PyObject *unless_leaving(Hook *hook, PyObject *item) {
    if (exposure->caller() != NULL && is_called_back()) {
        hand_over(item);
    }
    int holds = may_hold(item, hook->wanted, hook->entered, 32);
    PyFrameObject *running = holds > 0 ? PyEval_GetFrame() : NULL;
    if (running == NULL) {
        return holds < 0 ? NULL : Py_NewRef(item);
    }
    PyCodeObject *code = PyFrame_GetCode(running);
    int is_ordinary = !(code->co_flags & CO_GENERATOR) &&
                      (PyUnicode_GET_LENGTH(code->co_name) < 2 ||
                       PyUnicode_READ_CHAR(code->co_name, 1) != '_');
    Py_DECREF(code);
    PyFrameObject *caller = is_ordinary ? PyFrame_GetBack(running) : NULL;
    if (caller != NULL) {
        holds = !frame_has_gate(caller);
        Py_DECREF(caller);
    }
    return holds ? unless_holding(hook, item) : Py_NewRef(item);
}

/* Right operands, each between its `pair` and its `-pair`. With each is what must not die there,
 * since a finalizer could let another thread in. */
static struct {
    PyObject *right, *kept;
} waiting[256];
static unsigned char waiting_top;

static PyObject *pair(Hook *hook, PyObject *both) {
    PyObject *left = ((PySliceObject *)both)->start, *right = ((PySliceObject *)both)->stop;
    PyObject *kept = NULL;
    int needs = operands_need_gate(left, right, hook->wanted);
    if (needs) {
        PyObject *pair = needs < 0 ? NULL : ask_gate(hook->name, (PyObject *[]){left, right}, 2);
        kept = pair ? Py_BuildValue("(NO)", pair, both) : NULL;
        if (kept == NULL) {
            return NULL;
        }
        left = PyTuple_GET_ITEM(pair, 0);
        right = PyTuple_GET_ITEM(pair, 1);
    }
    waiting[waiting_top].right = Py_NewRef(right);
    waiting[waiting_top++].kept = kept;
    return Py_NewRef(left);
}

static PyObject *take_right(PyObject *hook) {
    PyObject *right = waiting[--waiting_top].right, *kept = waiting[waiting_top].kept;
    Py_XDECREF(kept);
    return right;
}

static PyObject *beside(Hook *hook, PyObject *both) {
    PySliceObject *all = (PySliceObject *)both;
    return right_operand(all->start, all->stop);
}

static PyObject *target(Hook *hook, PyObject *container) {
    int kind = kind_of(container);
    int is_own = kind & KEEPS_FUTURES && !may_be_librarys(container);
    return kind < 0 ? NULL : is_own ? Py_NewRef(container) : new_target(container);
}

/* The container's kind is learnt now, and not between the load and the store. */
static PyObject *updated(Hook *hook, PyObject *container) {
    return kind_of(container) < 0 ? NULL : new_target(container);
}

static PyObject *callee(Hook *hook, PyObject *function) {
    int manner = manner_of(function);
    return manner < 0 ? NULL : manner ? new_call(function, manner | hook->wanted) : Py_NewRef(function);
}

/* For a call with only numbers, which needs no check. A library may still make arrays in it. */
static PyObject *entrant(Hook *hook, PyObject *function) {
    int manner = manner_of(function);
    return manner < 0 ? NULL : manner & FOREIGN ? new_call(function, FOREIGN) : Py_NewRef(function);
}

static PyObject *apply(Hook *hook, PyObject *item) { return hook->apply(hook, item); }

/* Libraries that send a function to another process pickle its constants. */
static PyObject *reduce(Hook *hook, PyObject *unused) { return PyUnicode_FromString(hook->name); }

static PyObject *module_name(PyObject *hook, void *unused) {
    return PyUnicode_FromString("tessel.usercode.gating._hooks");
}

static PyTypeObject HookType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.usercode.gating._hooks.Hook",
    .tp_basicsize = sizeof(Hook),
    .tp_as_mapping = &(PyMappingMethods){.mp_subscript = (binaryfunc)apply},
    .tp_as_number = &(PyNumberMethods){.nb_negative = take_right},
    .tp_methods = (PyMethodDef[]){{"__reduce__", (PyCFunction)reduce, METH_NOARGS}, {NULL}},
    .tp_getset = (PyGetSetDef[]){{"__module__", module_name}, {NULL}},
};

#define HOOK(...) {PyObject_HEAD_INIT(&HookType) __VA_ARGS__}

static Hook hooks[] = {
    HOOK("known", unless_holding, FUTURE, 0),
    HOOK("value", unless_holding, STAND_IN, 0),
    HOOK("deep", unless_holding, STAND_IN, ENTERED),
    HOOK("haystack", unless_holding, STAND_IN, SEQUENCE),
    HOOK("returned", unless_leaving, STAND_IN, CONTAINER),
    HOOK("yielded", unless_leaving, STAND_IN, ENTERED),
    HOOK("delegated", unless_holding, STAND_IN | ITERATOR, ENTERED),
    HOOK("index", unless_holding, FUTURE, CONTAINER),
    HOOK("pair", pair, JOINS),
    HOOK("compared", pair, 0),
    HOOK("beside", beside),
    HOOK("target", target),
    HOOK("updated", updated),
    HOOK("callee", callee, 0),
    HOOK("entrant", entrant),
    HOOK("inquirer", callee, ALWAYS),
};

static PyObject *forget(PyObject *module, PyObject *unused) {
    memset(&of_classes, 0, sizeof(Facts));
    memset(&of_callables, 0, sizeof(Facts));
    memset(&of_holders, 0, sizeof(Facts));
    Py_RETURN_NONE;
}

static PyObject *holds_stand_ins(PyObject *module, PyObject *item) {
    int holds = may_hold(item, STAND_IN, ENTERED, MANY_STEPS);
    return holds < 0 ? NULL : PyBool_FromLong(holds);
}

static PyObject *holds_iterators(PyObject *module, PyObject *item) {
    int holds = may_hold(item, ITERATOR, CONTAINER, MANY_STEPS);
    return holds < 0 ? NULL : PyBool_FromLong(holds);
}

static PyObject *reaches_stand_ins(PyObject *module, PyObject *args) {
    PyObject *item;
    int or_text;
    if (!PyArg_ParseTuple(args, "Op", &item, &or_text)) {
        return NULL;
    }
    int found = may_reach(item, STAND_IN | (or_text ? TEXT : 0));
    return found < 0 ? NULL : PyBool_FromLong(found);
}

static PyObject *has_gate(PyObject *module, PyObject *frame) {
    return PyBool_FromLong(PyFrame_Check(frame) && frame_has_gate((PyFrameObject *)frame));
}

static PyObject *unchecked(PyObject *module, PyObject *item) {
    return Py_NewRef(Py_IS_TYPE(item, &CallType) ? ((Call *)item)->function : item);
}

static PyObject *begin(PyObject *module, PyObject *unused) {
    has_begun = 1;
    Py_RETURN_NONE;
}

static PyObject *note_trap(PyObject *module, PyObject *unused) {
    return (has_met_items || !searched) && note_store() < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *watch_addresses(PyObject *module, PyObject *args) {
    return PyArg_ParseTuple(args, "LL", &lowest_address, &end_of_addresses) ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef functions[] = {
    {"watch_addresses", watch_addresses, METH_VARARGS},
    {"forget", forget, METH_O},
    {"holds_stand_ins", holds_stand_ins, METH_O},
    {"holds_iterators", holds_iterators, METH_O},
    {"reaches_stand_ins", reaches_stand_ins, METH_VARARGS},
    {"has_gate", has_gate, METH_O},
    {"unchecked", unchecked, METH_O},
    {"note_trap", note_trap, METH_NOARGS},
    {"begin", begin, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.usercode.gating._hooks", NULL, -1,
                                 functions};

#define ADD(name) (PyModule_AddIntConstant(module, #name, name) < 0)

PyMODINIT_FUNC PyInit__hooks(void) {
    PyObject *module = prepare_relays() < 0 ? NULL : PyModule_Create(&definition);
    int failed = module == NULL || PyModule_AddType(module, &HookType) < 0 || ADD(FUTURE) ||
                 ADD(TRAP) || ADD(TEXT) || ADD(CONTAINER) || ADD(OBJECT) || ADD(ITERATOR) ||
                 ADD(DEFINITION) || ADD(OTHER) || ADD(KEEPS_FUTURES) || ADD(SEQUENCE) ||
                 ADD(JOINS) || ADD(ALWAYS) || ADD(EXHAUSTS) || ADD(FOREIGN) || ADD(STORES) ||
                 PyModule_AddObjectRef(module, "bare_code", bare_code) < 0;
    for (size_t at = 0; !failed && at < Py_ARRAY_LENGTH(hooks); at++) {
        failed = PyModule_AddObjectRef(module, hooks[at].name, (PyObject *)&hooks[at]) < 0;
    }
    if (failed) {
        Py_CLEAR(module);
    }
    return module;
}
