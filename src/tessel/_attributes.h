/* Reading an attribute from where it was last time, as the interpreter's specialized bytecode does.
 *
 * The general way searches the class and then the instance, and a task call reads about a hundred
 * attributes from C. Whatever is remembered here is tested at each use, and else found anew.
 * Include this first.
 */
#define Py_BUILD_CORE_MODULE
#include <Python.h>
#include <structmember.h>

/* Instances and dicts are laid out otherwise in each release. Only slots are known in the others. */
#define KNOWS_LAYOUT (PY_VERSION_HEX < 0x030C0000)
#if KNOWS_LAYOUT
#include <internal/pycore_dict.h>
#include <internal/pycore_object.h>
#endif

#define MOST_SEARCHES 8
#define MOST_SEARCHED 4096

typedef struct {
    PyObject *name;
    unsigned int class_version; /* Of the class that `kind` and `at` are for. Any change resets it. */
    enum { ELSEWHERE, IN_SLOT, IN_INSTANCE } kind;
    int at;             /* A slot's offset, or an index among the class's shared keys, or -1. */
    int hint, searches; /* An index among a dict's entries, and how often that was wrong. */
} Attribute;

#if KNOWS_LAYOUT
static int index_among(PyDictKeysObject *keys, PyObject *name) {
    for (int at = 0; at < keys->dk_nentries && at < MOST_SEARCHED; at++) {
        if (DK_UNICODE_ENTRIES(keys)[at].me_key == name) {
            return at;
        }
    }
    return -1;
}
#endif

/* This and `peek` return a borrowed value, or NULL if only the general way can tell. */
static inline PyObject *peek_entry(PyObject *table, Attribute *attribute) {
#if KNOWS_LAYOUT
    PyDictObject *dict = (PyDictObject *)table;
    PyDictKeysObject *keys = dict->ma_keys;
    if (!DK_IS_UNICODE(keys)) {
        return NULL;
    }
    int at = attribute->hint;
    if (at >= keys->dk_nentries || DK_UNICODE_ENTRIES(keys)[at].me_key != attribute->name) {
        if (attribute->searches == MOST_SEARCHES) {
            return NULL;
        }
        attribute->searches++;
        if ((at = index_among(keys, attribute->name)) < 0) {
            return NULL;
        }
        attribute->hint = at;
    }
    return dict->ma_values ? dict->ma_values->values[at] : DK_UNICODE_ENTRIES(keys)[at].me_value;
#else
    return NULL;
#endif
}

static void study_class(PyTypeObject *cls, Attribute *attribute) {
    PyObject *found = _PyType_Lookup(cls, attribute->name); /* It gives the class a version. */
    attribute->class_version = cls->tp_version_tag;
    attribute->kind = found == NULL || Py_TYPE(found)->tp_descr_set == NULL ? IN_INSTANCE : ELSEWHERE;
    attribute->at = -1;
    if (found && Py_IS_TYPE(found, &PyMemberDescr_Type) && PyType_IsSubtype(cls, PyDescr_TYPE(found))) {
        PyMemberDef *member = ((PyMemberDescrObject *)found)->d_member;
        attribute->kind = member->type == T_OBJECT_EX ? IN_SLOT : ELSEWHERE;
        attribute->at = member->offset;
    }
#if KNOWS_LAYOUT
    if (attribute->kind == IN_INSTANCE && cls->tp_flags & Py_TPFLAGS_MANAGED_DICT) {
        PyDictKeysObject *shared = ((PyHeapTypeObject *)cls)->ht_cached_keys;
        attribute->at = shared ? index_among(shared, attribute->name) : -1;
    }
#endif
}

static inline PyObject *peek(PyObject *owner, Attribute *attribute) {
    PyTypeObject *cls = Py_TYPE(owner);
    if (cls->tp_version_tag != attribute->class_version || attribute->class_version == 0) {
        study_class(cls, attribute);
    }
    if (attribute->kind == IN_SLOT) {
        return *(PyObject **)((char *)owner + attribute->at);
    }
#if KNOWS_LAYOUT
    if (attribute->kind == IN_INSTANCE) {
        PyObject *dict = NULL;
        if (cls == &PyModule_Type) {
            dict = *(PyObject **)((char *)owner + cls->tp_dictoffset);
        } else if (cls->tp_flags & Py_TPFLAGS_MANAGED_DICT) {
            PyDictValues *values = *_PyObject_ValuesPointer(owner);
            if (values != NULL) {
                return attribute->at < 0 ? NULL : values->values[attribute->at];
            }
            dict = *_PyObject_ManagedDictPointer(owner);
        }
        return dict ? peek_entry(dict, attribute) : NULL;
    }
#endif
    return NULL;
}

/* Do as `object.__getattribute__`. The name must be interned. */
static inline PyObject *read_attribute(PyObject *owner, Attribute *attribute) {
    PyObject *value = peek(owner, attribute);
    return value ? Py_NewRef(value) : PyObject_GenericGetAttr(owner, attribute->name);
}

/* This and the like return 1 if so, 0 if not, and -1 with an exception. */
static inline int is_false(PyObject *value) {
    return value == Py_False || value == Py_None ? 1
           : PyDict_CheckExact(value)            ? PyDict_GET_SIZE(value) == 0
           : PyList_CheckExact(value)            ? PyList_GET_SIZE(value) == 0
           : PySet_CheckExact(value)             ? PySet_GET_SIZE(value) == 0
                                                 : PyObject_Not(value);
}

static inline int is_attribute_true(PyObject *owner, Attribute *attribute) {
    PyObject *value = read_attribute(owner, attribute);
    int is_not = value ? is_false(value) : -1;
    Py_XDECREF(value);
    return is_not < 0 ? -1 : !is_not;
}
